package io.froe.server.recovery;

import io.froe.protocol.PieceExtent;
import io.froe.protocol.SplitTask;
import io.froe.protocol.TaskOutput;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.WritableFile;
import io.froe.storage.cell.Bytes;
import io.froe.storage.logsplit.BlockCompressor;
import io.froe.storage.logsplit.SplitOutput;
import io.froe.storage.wal.RecordConsumer;
import java.io.IOException;
import java.util.Map;
import java.util.TreeSet;

/**
 * Outputs as files in the sealed log's directory, which outlive their worker and are deleted with
 * the log. A file has the compressed blocks of each epoch in turn, each after its length.
 */
final class DurablePieces {
  private DurablePieces() {}

  /** Blocks until the file is synced, and returns {@code description} with its index. */
  static TaskOutput writeOutput(FileStore fileStore, SplitOutput output, TaskOutput description)
      throws IOException {
    SplitTask task = output.getTask();
    String path =
        StorePaths.getSealedLogDirectory(task.getSpan().getIncarnation())
            + "/pieces-"
            + Long.toHexString(output.getId());
    TaskOutput.Builder result = description.toBuilder().setPath(path);
    WritableFile file = fileStore.createDataFile(path);
    long[] position = {0};
    byte[] prefix = new byte[Integer.BYTES];
    BlockCompressor compressor =
        new BlockCompressor(
            (frame, offset, length) -> {
              Bytes.putInt(prefix, 0, length);
              file.write(prefix, 0, prefix.length);
              file.write(frame, offset, length);
              position[0] += prefix.length + length;
            });
    try {
      for (long epoch : new TreeSet<>(task.getFlushedCountersMap().keySet())) {
        long start = position[0];
        long counter = task.getFlushedCountersOrThrow(epoch);
        SplitTask piece =
            task.toBuilder().clearFlushedCounters().putFlushedCounters(epoch, counter).build();
        output.readBlocks(piece, 0, Long.MAX_VALUE, compressor::compressBlock);
        result.putPieces(
            epoch,
            PieceExtent.newBuilder()
                .setStart(start)
                .setEnd(position[0])
                .setFlushedCounter(counter)
                .build());
      }
      file.close();
    } catch (IOException e) {
      file.abort();
      throw e;
    }
    return result.build();
  }

  /** Blocks. */
  static void readBlocks(
      FileStore fileStore, TaskOutput output, SplitTask request, RecordConsumer blocks)
      throws IOException {
    BlockCompressor decompressor = new BlockCompressor(blocks);
    byte[] buffer = {};
    try (ReadableFile file = fileStore.openSelfCheckedFile(output.getPath())) {
      for (Map.Entry<Long, Long> entry : request.getFlushedCountersMap().entrySet()) {
        PieceExtent piece = output.getPiecesMap().get(entry.getKey());
        if (piece == null || piece.getFlushedCounter() > entry.getValue()) {
          throw new IOException(
              "file=" + output.getPath() + " omits edits of epoch=" + entry.getKey());
        }
        int pieceLength = Math.toIntExact(piece.getEnd() - piece.getStart());
        buffer = buffer.length < pieceLength ? new byte[pieceLength + pieceLength / 4] : buffer;
        file.readFully(piece.getStart(), buffer, 0, pieceLength);
        for (int offset = 0; offset < pieceLength; ) {
          int length = Bytes.getInt(buffer, offset);
          offset += Integer.BYTES;
          if (length < 0 || length > pieceLength - offset) {
            throw new IOException("file=" + output.getPath() + " has a block of length=" + length);
          }
          decompressor.decompressBlock(buffer, offset, length);
          offset += length;
        }
      }
    }
  }
}
