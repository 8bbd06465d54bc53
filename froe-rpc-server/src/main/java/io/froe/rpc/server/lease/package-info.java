/** Confirms that the caller of a change still waits for its answer. */
package io.froe.rpc.server.lease;
