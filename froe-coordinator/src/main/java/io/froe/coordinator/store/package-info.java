/**
 * The catalog's log and snapshots in the file store, the fenced takeover, and the event loop of one
 * term. Depends on {@code catalog} and on the log of {@code froe-storage}.
 */
package io.froe.coordinator.store;
