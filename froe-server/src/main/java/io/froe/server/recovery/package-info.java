/**
 * A table server's two parts in the recovery of a dead server's log: as a worker it runs split
 * tasks and serves their outputs, and as the new owner of a range it fetches and replays the
 * range's pieces. Depends on storage, the transport and {@code CoordinatorLink}.
 */
package io.froe.server.recovery;
