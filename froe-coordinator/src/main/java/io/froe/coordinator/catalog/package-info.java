/**
 * The catalog: a deterministic state machine with no I/O, no clock and no threads. Decisions read
 * the state and yield records; only {@link io.froe.coordinator.catalog.Catalog#applyRecord} changes
 * it. Depends on no other coordinator package.
 */
package io.froe.coordinator.catalog;
