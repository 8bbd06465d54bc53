package io.froe.cli.transfer;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** A cell that a line of an input file stores. */
record InputCell(
    ByteString rowKey,
    String family,
    ByteString qualifier,
    long timestampMicros,
    ByteString value) {

  static List<InputCell> listCells(MutateRowsRequest.Entry row) {
    List<InputCell> cells = new ArrayList<>(row.getMutationsCount());
    for (Mutation mutation : row.getMutationsList()) {
      if (mutation.hasSetCell()) {
        Mutation.SetCell cell = mutation.getSetCell();
        cells.add(
            new InputCell(
                row.getRowKey(),
                cell.getFamilyName(),
                cell.getColumnQualifier(),
                cell.getTimestampMicros(),
                cell.getValue()));
      } else if (mutation.hasAddToCell()) {
        Mutation.AddToCell cell = mutation.getAddToCell();
        cells.add(
            new InputCell(
                row.getRowKey(),
                cell.getFamilyName(),
                cell.getColumnQualifier().getRawValue(),
                cell.getTimestamp().getRawTimestampMicros(),
                ByteString.copyFrom(Longs.toByteArray(cell.getInput().getIntValue()))));
      }
    }
    return cells;
  }

  /** Hashes the row key, the family and the qualifier. */
  long hashColumn() {
    return startHash().hash().asLong();
  }

  /** Hashes the row key, the family, the qualifier and the timestamp to 128 bits. */
  HashCode hashCoordinates() {
    return startHash().putLong(timestampMicros).hash();
  }

  long hashValue() {
    return Hashing.murmur3_128().hashBytes(value.asReadOnlyByteBuffer()).asLong();
  }

  private Hasher startHash() {
    return Hashing.murmur3_128()
        .newHasher()
        .putInt(rowKey.size())
        .putInt(qualifier.size())
        .putBytes(rowKey.asReadOnlyByteBuffer())
        .putBytes(qualifier.asReadOnlyByteBuffer())
        .putUnencodedChars(family);
  }
}
