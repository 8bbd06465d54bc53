/**
 * The write-ahead log of table servers and of the catalog: writer, sealer and reader. Records are
 * opaque bytes. The format is specified in {@code docs/internals/formats/log.md}.
 *
 * <p>Depends on the runtime interfaces, protocol messages and {@code compression} only.
 */
package io.froe.storage.wal;
