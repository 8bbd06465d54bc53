/**
 * Chooses the standbys of a server's ranges, sends them the acknowledged edits, and receives those
 * of other servers.
 */
package io.froe.server.standby;
