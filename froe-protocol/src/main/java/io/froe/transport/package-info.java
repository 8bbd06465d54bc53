/** The interfaces of the injected network, and the conventions that both ends of a call share. */
package io.froe.transport;
