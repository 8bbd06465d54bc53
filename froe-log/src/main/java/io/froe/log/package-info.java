/**
 * The settings and file names of the write-ahead log of table servers and of the catalog. Records
 * are opaque bytes. The format is specified in {@code docs/internals/formats/log.md}.
 *
 * <p>Depends on the runtime interfaces, protocol messages and {@code compression} only.
 */
package io.froe.log;
