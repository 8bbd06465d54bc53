package io.froe.storage.sstable;

import com.google.common.primitives.Longs;
import io.froe.storage.series.SeriesDecoder;
import io.froe.storage.series.SeriesEncoder;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the encoding and the size of each data block of one file. Not thread-safe.
 *
 * <p>Some blocks are encoded both as series and with the file's codec, and the blocks after them
 * take the same choice. Data without series therefore costs almost nothing extra.
 */
final class DataBlockEncoder {
  private static final Logger logger = LoggerFactory.getLogger(DataBlockEncoder.class);
  private static final int MIN_SERIES_ENTRIES = 4;

  /** Bounds the memory of the encoder and the decoder, which is a few times the block's length. */
  static final int MAX_SERIES_BYTES = 1 << 20;

  private static final int MAX_COMPARISON_INTERVAL = 128;

  /** With fewer entries, a column's name and first value take more space than the rest. */
  private static final int TARGET_ENTRIES_PER_COLUMN = 48;

  private static final int MAX_BLOCK_GROWTH = 4;

  /** A row of a series block takes about as long to decode as this many bytes of another block. */
  private static final int BYTES_PER_ROW = 128;

  /** Series decode more slowly, so they are used only up to this part of the codec's size. */
  private static final double MAX_SERIES_RATIO = 0.8;

  /** The same for a block that stays larger than its values, as with random ones. */
  private static final double MAX_OPAQUE_SERIES_RATIO = 0.4;

  private final SeriesEncoder seriesEncoder = new SeriesEncoder();
  private final Codec codec;
  private final boolean allowsSeries;
  private final int configuredBlockBytes;
  private int blockBytes;
  private boolean usesSeries;

  /** At the last comparison, the chosen payload's length for each byte of content. */
  private double comparedRatio;

  private int comparisonInterval = 1;
  private int blocksUntilComparison;

  DataBlockEncoder(Codec codec, boolean allowsSeries, int blockBytes) {
    this.allowsSeries = allowsSeries;
    this.codec = codec;
    this.blockBytes = blockBytes;
    configuredBlockBytes = blockBytes;
  }

  /** Returns the content length at which the next block ends. */
  int getBlockBytes() {
    return blockBytes;
  }

  /** Writes the stored form of {@code block} to {@code output}, and returns its length. */
  int encodeBlock(BlockBuilder block, long fileOffset, byte[] output) {
    int length = block.getLength();
    if (!allowsSeries || block.getEntryCount() < MIN_SERIES_ENTRIES || length > MAX_SERIES_BYTES) {
      blockBytes = configuredBlockBytes;
      return encodeWithCodec(block, fileOffset, output);
    }
    int storedLength;
    if (blocksUntilComparison-- <= 0) {
      storedLength = compareEncodings(block, fileOffset, output);
    } else {
      storedLength =
          usesSeries
              ? encodeAsSeries(block, fileOffset, output)
              : encodeWithCodec(block, fileOffset, output);
      double ratioChange = storedLength / (comparedRatio * length);
      if (usesSeries ? ratioChange > 2 : ratioChange < 0.5) {
        // The data has changed, and the other encoding may now be better.
        blocksUntilComparison -= MAX_COMPARISON_INTERVAL / 8;
      }
    }
    blockBytes = usesSeries ? chooseSeriesBlockBytes(length) : configuredBlockBytes;
    return storedLength;
  }

  private int compareEncodings(BlockBuilder block, long fileOffset, byte[] output) {
    int codecLength = encodeWithCodec(block, fileOffset, output);
    int seriesLength = encodeAsSeries(block, fileOffset, output);
    boolean shrinksValues = seriesLength < seriesEncoder.getLastShape().valueBytes();
    boolean isSeriesBetter =
        seriesLength <= codecLength * (shrinksValues ? MAX_SERIES_RATIO : MAX_OPAQUE_SERIES_RATIO);
    comparisonInterval =
        isSeriesBetter == usesSeries
            ? Math.min(4 * comparisonInterval, MAX_COMPARISON_INTERVAL)
            : 2;
    blocksUntilComparison = comparisonInterval;
    usesSeries = isSeriesBetter;
    int storedLength = usesSeries ? seriesLength : encodeWithCodec(block, fileOffset, output);
    comparedRatio = (double) storedLength / block.getLength();
    return storedLength;
  }

  private int chooseSeriesBlockBytes(int lastLength) {
    long maxBytes =
        Math.min(
            (long) MAX_BLOCK_GROWTH * configuredBlockBytes, DataBlockLoader.MIN_BLOCK_LIMIT_BYTES);
    SeriesEncoder.Shape shape = seriesEncoder.getLastShape();
    long grownBytes =
        Longs.constrainToRange(
            (long) lastLength * TARGET_ENTRIES_PER_COLUMN / shape.entriesPerColumn(),
            configuredBlockBytes,
            Math.max(configuredBlockBytes, maxBytes));
    long maxRowCount = Math.max(TARGET_ENTRIES_PER_COLUMN, configuredBlockBytes / BYTES_PER_ROW);
    return (int) Math.min(grownBytes, lastLength * maxRowCount / shape.rowCount());
  }

  private int encodeWithCodec(BlockBuilder block, long fileOffset, byte[] output) {
    return BlockFormat.encode(codec, block.getContent(), 0, block.getLength(), fileOffset, output);
  }

  private int encodeAsSeries(BlockBuilder block, long fileOffset, byte[] output) {
    int length = block.getLength();
    int payloadLength =
        seriesEncoder.encodeBlock(block.getContent(), length, block.getEntryCount(), output);
    return payloadLength < length && decodesToContent(output, payloadLength, block)
        ? BlockFormat.appendTrailer(
            BlockFormat.SERIES_CODE, payloadLength, length, fileOffset, output)
        : encodeWithCodec(block, fileOffset, output);
  }

  /** The file replaces all other copies, and no checksum would reveal a defect of the encoder. */
  private static boolean decodesToContent(byte[] payload, int payloadLength, BlockBuilder block) {
    byte[] decoded = new byte[block.getLength()];
    try {
      SeriesDecoder.decodeBlock(payload, 0, payloadLength, decoded);
      int index =
          Arrays.mismatch(decoded, 0, decoded.length, block.getContent(), 0, decoded.length);
      if (index >= 0) {
        throw new DataFormatException("the decoded content differs at index=" + index);
      }
      return true;
    } catch (DataFormatException e) {
      logger.warn("Storing a block with the file's codec, because its series form is wrong", e);
      return false;
    }
  }
}
