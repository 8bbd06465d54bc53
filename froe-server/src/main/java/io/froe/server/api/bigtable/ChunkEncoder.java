package io.froe.server.api.bigtable;

import com.google.bigtable.v2.Cell;
import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.Family;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.bigtable.v2.ReadRowsResponse.CellChunk;
import com.google.bigtable.v2.Row;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.StringValue;
import java.util.List;

/**
 * Converts rows to ReadRows responses of bounded size, one at a time, and splits large values into
 * chunks. Every row, family and column must have a cell. Not thread-safe.
 */
final class ChunkEncoder {
  private final List<Row> rows;
  private final int responseBytes;

  // The position of the next chunk.
  private int rowIndex;
  private int familyIndex;
  private int columnIndex;
  private int cellIndex;
  private int valueOffset;

  /** A response ends when it reaches {@code responseBytes}, and stays below about twice that. */
  ChunkEncoder(List<Row> rows, int responseBytes) {
    this.rows = rows;
    this.responseBytes = responseBytes;
  }

  boolean hasNextResponse() {
    return rowIndex < rows.size();
  }

  ReadRowsResponse encodeNextResponse() {
    ReadRowsResponse.Builder response = ReadRowsResponse.newBuilder();
    for (int size = 0; size < responseBytes && hasNextResponse(); ) {
      CellChunk chunk = encodeNextChunk();
      size += chunk.getSerializedSize() + 2;
      response.addChunks(chunk);
    }
    return response.build();
  }

  private CellChunk encodeNextChunk() {
    Row row = rows.get(rowIndex);
    Family family = row.getFamilies(familyIndex);
    Column column = family.getColumns(columnIndex);
    Cell cell = column.getCells(cellIndex);
    CellChunk.Builder chunk = CellChunk.newBuilder();
    if (valueOffset == 0) {
      chunk.setTimestampMicros(cell.getTimestampMicros());
      if (cell.getLabelsCount() > 0) {
        chunk.addAllLabels(cell.getLabelsList());
      }
      if (cellIndex == 0) {
        chunk.setQualifier(BytesValue.of(column.getQualifier()));
        if (columnIndex == 0) {
          chunk.setFamilyName(StringValue.of(family.getName()));
          if (familyIndex == 0) {
            chunk.setRowKey(row.getKey());
          }
        }
      }
    }
    ByteString value = cell.getValue();
    if (value.size() - valueOffset > responseBytes) {
      valueOffset += responseBytes;
      return chunk
          .setValue(value.substring(valueOffset - responseBytes, valueOffset))
          .setValueSize(value.size())
          .build();
    }
    chunk.setValue(valueOffset == 0 ? value : value.substring(valueOffset));
    valueOffset = 0;
    if (++cellIndex == column.getCellsCount()) {
      cellIndex = 0;
      if (++columnIndex == family.getColumnsCount()) {
        columnIndex = 0;
        if (++familyIndex == row.getFamiliesCount()) {
          familyIndex = 0;
          rowIndex++;
          chunk.setCommitRow(true);
        }
      }
    }
    return chunk.build();
  }
}
