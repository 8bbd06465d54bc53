package io.froe.coordinator.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogMessages;
import io.froe.log.read.LogReader;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.LogExtent;
import io.froe.protocol.TermStarted;
import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The records of sealed catalog log extents. Only those that a catalog lacks are parsed. */
record LogRecords(List<ByteString> records) {
  /** Reads {@code extents}, whose paths are relative to {@code directory}. Blocks. */
  static LogRecords readExtents(
      FileStore fileStore, CatalogDirectory directory, List<LogExtent> extents) throws IOException {
    List<ByteString> records = new ArrayList<>();
    for (LogExtent extent : extents) {
      LogReader.read(
          fileStore,
          extent.toBuilder().setPath(directory.resolvePath(extent.getPath())).build(),
          0,
          extent.getLength(),
          (bytes, offset, length) -> records.add(ByteString.copyFrom(bytes, offset, length)));
    }
    return new LogRecords(records);
  }

  /** Requires a record. The result is empty if the first one is of another type. */
  TermStarted getTermStart() throws IOException {
    return CatalogRecord.parseFrom(records.get(0)).getTermStarted();
  }

  /**
   * Skips the records that {@code catalog} has, among them those that a file switch repeated.
   *
   * @return the highest index among the records, or 0
   */
  long applyTo(Catalog catalog) throws IOException {
    long highestIndex = 0;
    for (ByteString record : records) {
      // The index is the first field of every record.
      CodedInputStream input = record.newCodedInput();
      input.readTag();
      long index = input.readUInt64();
      if (index > catalog.getIndex()) {
        catalog.applyRecord(CatalogMessages.parseStored(CatalogRecord.parser(), record));
      }
      highestIndex = Math.max(highestIndex, index);
    }
    return highestIndex;
  }
}
