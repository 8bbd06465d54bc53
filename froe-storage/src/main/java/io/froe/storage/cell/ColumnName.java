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
    return compareName(other.familyId, other.qualifierBytes, 0, other.qualifierBytes.length);
  }

  public int compareName(Entry entry) {
    return compareName(
        entry.getFamilyId(),
        entry.getBuffer(),
        entry.getQualifierOffset(),
        entry.getQualifierLength());
  }

  public int compareName(
      int otherFamilyId, byte[] buffer, int qualifierOffset, int qualifierLength) {
    return familyId != otherFamilyId
        ? Integer.compareUnsigned(familyId, otherFamilyId)
        : Bytes.compare(
            qualifierBytes, 0, qualifierBytes.length, buffer, qualifierOffset, qualifierLength);
  }

  /** Appends a put of this column, and returns its offset. */
  public int addPutTo(EntryEncoder encoder, long timestamp, byte[] value, int offset, int length) {
    return encoder.addEntry(
        EntryType.PUT,
        familyId,
        qualifierBytes,
        0,
        qualifierBytes.length,
        timestamp,
        value,
        offset,
        length);
  }

  @Override
  public boolean equals(Object other) {
    return this == other || (other instanceof ColumnName name && compareName(name) == 0);
  }

  @Override
  public int hashCode() {
    return 31 * familyId + qualifier.hashCode();
  }
}
