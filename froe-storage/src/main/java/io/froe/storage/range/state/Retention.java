package io.froe.storage.range.state;

import io.froe.storage.row.TableSchema;

/** A schema, and a time at which its GC rules are in force; see {@link RangeCore#findRetention}. */
public record Retention(TableSchema schema, long timeMicros) {}
