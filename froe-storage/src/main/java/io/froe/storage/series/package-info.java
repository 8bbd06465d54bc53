/**
 * The encoding of a data block as separate streams of keys, timestamps, sequences and values;
 * {@code docs/internals/formats/series.md} has the format. Depends on {@code cell}.
 */
package io.froe.storage.series;
