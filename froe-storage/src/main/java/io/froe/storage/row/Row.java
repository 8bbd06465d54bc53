package io.froe.storage.row;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * The visible cells of a row, by family id, then qualifier, then descending timestamp.
 *
 * <p>The byte strings share memtable chunks and SSTable blocks: copy those that outlive a request.
 */
public record Row(ByteString key, List<Cell> cells) {}
