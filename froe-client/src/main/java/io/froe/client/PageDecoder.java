package io.froe.client;

import com.google.bigtable.v2.Cell;
import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.Family;
import com.google.bigtable.v2.Row;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.froe.protocol.RowList;
import java.io.IOException;

/**
 * Passes the cells of a serialized {@link RowList} to a visitor, with no message objects and no
 * copies. Servers write each key, name and qualifier before its cells. Not thread-safe.
 */
final class PageDecoder {
  private final CodedInputStream input;
  private final CellVisitor visitor;
  private ByteString familyBytes = ByteString.EMPTY;
  private String family = "";

  PageDecoder(ByteString rows, CellVisitor visitor) {
    input = rows.newCodedInput();
    input.enableAliasing(true);
    this.visitor = visitor;
  }

  void visitRows() throws IOException {
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) == RowList.ROWS_FIELD_NUMBER) {
        visitRow();
      } else {
        input.skipField(tag);
      }
    }
  }

  private void visitRow() throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case Row.KEY_FIELD_NUMBER -> visitor.visitRow(input.readBytes());
        case Row.FAMILIES_FIELD_NUMBER -> visitFamily();
        default -> input.skipField(tag);
      }
    }
    input.popLimit(outerLimit);
  }

  private void visitFamily() throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case Family.NAME_FIELD_NUMBER -> setFamily(input.readBytes());
        case Family.COLUMNS_FIELD_NUMBER -> visitColumn();
        default -> input.skipField(tag);
      }
    }
    input.popLimit(outerLimit);
  }

  private void setFamily(ByteString name) {
    if (!name.equals(familyBytes)) {
      familyBytes = name;
      family = name.toStringUtf8();
    }
  }

  private void visitColumn() throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    ByteString qualifier = ByteString.EMPTY;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case Column.QUALIFIER_FIELD_NUMBER -> qualifier = input.readBytes();
        case Column.CELLS_FIELD_NUMBER -> visitCell(qualifier);
        default -> input.skipField(tag);
      }
    }
    input.popLimit(outerLimit);
  }

  private void visitCell(ByteString qualifier) throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    long timestampMicros = 0;
    ByteString value = ByteString.EMPTY;
    ImmutableList<String> labels = ImmutableList.of();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case Cell.TIMESTAMP_MICROS_FIELD_NUMBER -> timestampMicros = input.readInt64();
        case Cell.VALUE_FIELD_NUMBER -> value = input.readBytes();
        case Cell.LABELS_FIELD_NUMBER ->
            labels = ImmutableList.<String>builder().addAll(labels).add(input.readString()).build();
        default -> input.skipField(tag);
      }
    }
    input.popLimit(outerLimit);
    visitor.visitCell(family, qualifier, timestampMicros, value, labels);
  }
}
