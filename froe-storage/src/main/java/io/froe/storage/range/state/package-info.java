/**
 * The mutable state of one range. {@link io.froe.storage.range.state.RangeStateMachine} alone
 * changes it, and {@link io.froe.storage.range.state.RangeCore} publishes it to readers.
 */
package io.froe.storage.range.state;
