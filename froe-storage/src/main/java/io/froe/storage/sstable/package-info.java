/**
 * Immutable sorted files and their block cache; {@code docs/internals/formats/sstable.md} has the
 * format. Depends on {@code cell} and the file store interface.
 */
package io.froe.storage.sstable;
