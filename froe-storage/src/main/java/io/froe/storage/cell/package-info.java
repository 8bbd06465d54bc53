/**
 * The encoding and order of entries, and the cursors over them.
 *
 * <p>Memtables, split pieces and SSTable blocks hold the same bytes, so an entry moves between them
 * by a plain copy. This package depends on no other storage package.
 */
package io.froe.storage.cell;
