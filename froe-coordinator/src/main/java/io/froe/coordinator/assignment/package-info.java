/**
 * Decides which server owns each range: assignment, moves, range splits, merges and balancing. All
 * state here is soft, so a new coordinator has nothing to resume. Depends on {@code catalog},
 * {@code store} and {@code session}.
 */
package io.froe.coordinator.assignment;
