package io.froe.storage.range.file;

import com.google.protobuf.ByteString;
import io.froe.storage.cell.Bytes;
import java.util.Arrays;

/** The row keys in {@code [startKey, endKey)}; an empty end key is unbounded. Immutable. */
public final class KeyBounds {
  private final byte[] startKey;
  private final byte[] endKey;

  public KeyBounds(ByteString startKey, ByteString endKey) {
    this(startKey.toByteArray(), endKey.toByteArray());
  }

  private KeyBounds(byte[] startKey, byte[] endKey) {
    this.startKey = startKey;
    this.endKey = endKey;
  }

  /** Returns the inclusive start, which the caller must not modify. */
  public byte[] getStartKey() {
    return startKey;
  }

  /** Returns the exclusive end, which the caller must not modify. */
  public byte[] getEndKey() {
    return endKey;
  }

  public boolean containsKey(byte[] buffer, int offset, int length) {
    return Bytes.compare(buffer, offset, length, startKey, 0, startKey.length) >= 0
        && (endKey.length == 0
            || Bytes.compare(buffer, offset, length, endKey, 0, endKey.length) < 0);
  }

  public boolean isEmpty() {
    return !containsKey(startKey, 0, startKey.length);
  }

  public KeyBounds intersectWith(KeyBounds other) {
    boolean hasLowerEnd =
        other.endKey.length == 0
            || (endKey.length > 0 && Arrays.compareUnsigned(endKey, other.endKey) < 0);
    return new KeyBounds(
        Arrays.compareUnsigned(startKey, other.startKey) > 0 ? startKey : other.startKey,
        hasLowerEnd ? endKey : other.endKey);
  }
}
