package io.froe.compression;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.util.Native;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/**
 * Zstandard with reused native contexts: creating one costs twice as much as decoding a 16 KB
 * block. A context carries nothing from one call to the next, so the pools affect no result.
 *
 * <p>Thread-safe; never blocks after {@link #loadLibrary}. Failures are {@link
 * com.github.luben.zstd.ZstdException}s.
 */
public final class Zstandard {
  /** Leaves literals without entropy coding, which would make text slow to decode. */
  public static final int FAST_LEVEL = -1;

  private static final int MAX_IDLE_CONTEXTS = 64;
  private static final Queue<ZstdCompressCtx> IDLE_COMPRESSORS =
      new ArrayBlockingQueue<>(MAX_IDLE_CONTEXTS);
  private static final Queue<ZstdDecompressCtx> IDLE_DECOMPRESSORS =
      new ArrayBlockingQueue<>(MAX_IDLE_CONTEXTS);

  private Zstandard() {}

  /** Unpacks and loads the native library, which the first use would do otherwise. */
  public static void loadLibrary() {
    Native.load();
  }

  /** Writes one frame from {@code outputOffset} on, and returns its length. */
  public static int compressBytes(
      int level, byte[] input, int offset, int length, byte[] output, int outputOffset) {
    ZstdCompressCtx context =
        Objects.requireNonNullElseGet(IDLE_COMPRESSORS.poll(), ZstdCompressCtx::new);
    try {
      return context
          .setLevel(level)
          .compressByteArray(
              output, outputOffset, output.length - outputOffset, input, offset, length);
    } finally {
      if (!IDLE_COMPRESSORS.offer(context)) {
        context.close();
      }
    }
  }

  /** Writes to the start of {@code output}, and returns the number of bytes. */
  public static int decompressBytes(
      byte[] input, int offset, int length, byte[] output, int maxOutputLength) {
    ZstdDecompressCtx context =
        Objects.requireNonNullElseGet(IDLE_DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
    try {
      return context.decompressByteArray(output, 0, maxOutputLength, input, offset, length);
    } finally {
      if (!IDLE_DECOMPRESSORS.offer(context)) {
        context.close();
      }
    }
  }
}
