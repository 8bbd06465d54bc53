/**
 * One row range on its owner: writes, reads, flushes, compactions and the close.
 *
 * <p>{@link io.froe.storage.range.Range} and {@link io.froe.storage.range.MultiRangeWriter} are the
 * entry points. The package decides how each operation is done; its caller decides when. Its
 * subpackages depend in the order {@code admission} and {@code file}, {@code context}, {@code
 * state}, and then {@code write} and {@code maintenance}. It may depend on every storage package
 * except {@code logsplit} and {@code filestore}.
 */
package io.froe.storage.range;
