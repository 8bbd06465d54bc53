package io.froe.storage.cell;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/** A family id and a qualifier. Immutable. */
public final class ColumnName {
  private final int familyId;
  private final byte[] qualifierBytes;
  private final ByteString qualifier;

  /** Copies the qualifier. */
  public ColumnName(int familyId, byte[] buffer, int qualifierOffset, int qualifierLength) {
    this.familyId = familyId;
    qualifierBytes = Arrays.copyOfRange(buffer, qualifierOffset, qualifierOffset + qualifierLength);
    qualifier = UnsafeByteOperations.unsafeWrap(qualifierBytes);
  }

  public static ColumnName copyFrom(Entry entry) {
    return new ColumnName(
        entry.getFamilyId(),
        entry.getBuffer(),
        entry.getQualifierOffset(),
        entry.getQualifierLength());
  }

  public int getFamilyId() {
    return familyId;
  }

  public ByteString getQualifier() {
    return qualifier;
  }

  /** Compares in the storage order. */
  public int compareName(ColumnName other) {
    return familyId != other.familyId
        ? Integer.compareUnsigned(familyId, other.familyId)
        : Bytes.compare(
            qualifierBytes,
            0,
            qualifierBytes.length,
            other.qualifierBytes,
            0,
            other.qualifierBytes.length);
  }
}
