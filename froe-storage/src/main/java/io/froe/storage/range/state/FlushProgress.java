package io.froe.storage.range.state;

import io.froe.protocol.DataFile;
import java.util.List;

/**
 * How much of a range's epoch is in committed files, at one instant.
 *
 * @param lastCounter the last assigned counter, whose edit need not be durable
 */
public record FlushProgress(long flushedCounter, long lastCounter, List<DataFile> files) {}
