/** The RPCs to one range owner: its connections, shared streams and clock. */
package io.froe.client.dispatch.connection;
