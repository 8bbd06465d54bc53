package io.froe.server.api.admission;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.InputStream;

/**
 * Estimates the heap that a serialized request will take besides its bytes, without parsing it. Two
 * bytes on the wire can become an object of over a hundred.
 */
final class ParsedSize {
  private static final int MESSAGE_BYTES = 64;
  private static final int STRING_BYTES = 48;

  /** A list slot, and the server's own state for an entry, mutation or row key. */
  private static final int ELEMENT_BYTES = 80;

  private static final int UNKNOWN_FIELD_BYTES = 400;
  private static final int BYTES_PER_PACKED_BYTE = 16;

  /** The parser's own limit. */
  private static final int MAX_DEPTH = 100;

  private final CodedInputStream input;
  private final long maxBytes;
  private long totalBytes;

  private ParsedSize(InputStream message, long maxBytes) {
    input = CodedInputStream.newInstance(message);
    this.maxBytes = maxBytes;
  }

  /** Returns the estimate, or stops at the first sum above {@code maxBytes}. */
  static long estimateBytes(InputStream message, Descriptor type, long maxBytes)
      throws IOException {
    ParsedSize size = new ParsedSize(message, maxBytes);
    size.addMessage(type, 0);
    return size.totalBytes;
  }

  private void addMessage(Descriptor type, int depth) throws IOException {
    if (depth > MAX_DEPTH) {
      throw new InvalidProtocolBufferException("it is nested deeper than maxDepth=" + MAX_DEPTH);
    }
    long rowKeyBytes = 0;
    long childCount = 0;
    for (int tag; totalBytes <= maxBytes && (tag = input.readTag()) != 0; ) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      if (field == null || wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        skipField(tag, field != null && field.getLiteType().getWireType() == wireType);
        continue;
      }
      int length = input.readRawVarint32();
      totalBytes += field.isRepeated() ? ELEMENT_BYTES : 0;
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        totalBytes += MESSAGE_BYTES;
        childCount++;
        int outerLimit = input.pushLimit(length);
        addMessage(field.getMessageType(), depth + 1);
        input.popLimit(outerLimit);
      } else {
        input.skipRawBytes(length);
        totalBytes +=
            STRING_BYTES
                + (field.getLiteType().isPackable() ? (long) BYTES_PER_PACKED_BYTE * length : 0);
        rowKeyBytes = field.getName().equals("row_key") ? length : rowKeyBytes;
      }
    }
    // Each mutation is stored with a copy of its row key.
    totalBytes += rowKeyBytes * childCount;
  }

  private void skipField(int tag, boolean isKnown) throws IOException {
    totalBytes += isKnown ? Long.BYTES : UNKNOWN_FIELD_BYTES;
    int wireType = WireFormat.getTagWireType(tag);
    if (wireType == WireFormat.WIRETYPE_START_GROUP || wireType == WireFormat.WIRETYPE_END_GROUP) {
      throw new InvalidProtocolBufferException("it has a group, which proto3 does not allow");
    }
    input.skipField(tag);
  }
}
