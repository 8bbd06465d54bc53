package io.froe.storage.series;

import java.util.List;

/** Positions in the streams of a payload, at which a reader can start. Immutable. */
final class Positions {
  private final int[] bitIndexes;
  private final int[] literalOffsets;

  Positions(StreamReader input, int count) {
    bitIndexes = IntegerCodec.readCounts(input, count, Integer.MAX_VALUE);
    literalOffsets = IntegerCodec.readCounts(input, count, Integer.MAX_VALUE);
  }

  static void writePositions(StreamWriter output, List<StreamWriter.Position> positions) {
    IntegerCodec.writeIntegers(
        output, positions.stream().mapToLong(StreamWriter.Position::bitCount).toArray());
    IntegerCodec.writeIntegers(
        output, positions.stream().mapToLong(StreamWriter.Position::literalLength).toArray());
  }

  /** Returns a reader of {@code streams} that decodes at most {@code maxStringBytes}. */
  StreamReader openReader(StreamReader streams, int index, int maxStringBytes) {
    return streams.openReaderAt(bitIndexes[index], literalOffsets[index], maxStringBytes);
  }
}
