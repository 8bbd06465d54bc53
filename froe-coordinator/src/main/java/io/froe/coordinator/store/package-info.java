/**
 * The catalog's log and snapshots in the file store, the fenced takeover, and the event loop of one
 * term. Depends on {@code catalog} and on {@code froe-log}.
 */
package io.froe.coordinator.store;
