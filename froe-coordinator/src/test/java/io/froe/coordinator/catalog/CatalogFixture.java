package io.froe.coordinator.catalog;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.Table;
import com.google.protobuf.ByteString;
import io.froe.coordinator.catalog.CommitDecision.Outcome;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.DataFile;
import io.froe.protocol.FileId;
import io.froe.protocol.RangeClosed;
import io.froe.protocol.RangeCompacted;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeFlushed;
import io.froe.protocol.RangeSplit;
import io.froe.protocol.RangesAssigned;
import io.froe.protocol.RangesMerged;
import io.froe.protocol.SequenceNumber;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.ServerDead;
import io.froe.protocol.ServerFencing;
import java.util.ArrayList;
import java.util.List;

/** A catalog with short forms of its records and commits. */
final class CatalogFixture {
  final Catalog catalog = new Catalog(CatalogSnapshot.EMPTY);
  final List<CatalogRecord> records = new ArrayList<>();
  final List<FileId> unreferencedFiles = new ArrayList<>();
  private long nextFileNumber = 1;

  CatalogFixture() {
    catalog.addListener(
        new CatalogListener() {
          @Override
          public void onFileUnreferenced(FileId file) {
            unreferencedFiles.add(file);
          }
        });
  }

  static CreateTableRequest.Builder createTableRequest(String tableId) {
    return CreateTableRequest.newBuilder()
        .setParent("projects/p/instances/i")
        .setTableId(tableId)
        .setTable(Table.newBuilder().putColumnFamilies("f", ColumnFamily.getDefaultInstance()));
  }

  void applyRecord(CatalogRecord.Builder record) {
    CatalogRecord indexedRecord = record.setIndex(catalog.getIndex() + 1).build();
    catalog.applyRecord(indexedRecord);
    records.add(indexedRecord);
  }

  CatalogTable createTable(CreateTableRequest.Builder request) {
    var creation = TableDecisions.decideCreation(catalog, request.build());
    applyRecord(CatalogRecord.newBuilder().setTableCreated(creation));
    return catalog.getTable(creation.getTable().getId());
  }

  long addServer() {
    long incarnation = catalog.getNextIncarnation();
    applyRecord(CatalogRecord.newBuilder().setIncarnationAllocated(incarnation));
    applyRecord(
        CatalogRecord.newBuilder()
            .setServerRegistered(ServerAddress.newBuilder().setIncarnation(incarnation)));
    return incarnation;
  }

  void fenceServer(long incarnation) {
    applyRecord(
        CatalogRecord.newBuilder()
            .setServerFencing(ServerFencing.newBuilder().setIncarnation(incarnation)));
  }

  void declareDead(long incarnation) {
    applyRecord(
        CatalogRecord.newBuilder()
            .setServerDead(
                ServerDead.newBuilder()
                    .setIncarnation(incarnation)
                    .setTimeMicros(catalog.getIndex())));
  }

  RangeDescriptor assignRange(long rangeId, long owner) {
    applyRecord(
        CatalogRecord.newBuilder()
            .setRangesAssigned(RangesAssigned.newBuilder().setOwner(owner).addRangeIds(rangeId)));
    return catalog.getRange(rangeId);
  }

  void splitRange(long rangeId, ByteString key) {
    applyRecord(
        CatalogRecord.newBuilder()
            .setRangeSplit(RangeSplit.newBuilder().setRangeId(rangeId).setSplitKey(key)));
  }

  void mergeRanges(long leftId, long rightId) {
    applyRecord(
        CatalogRecord.newBuilder()
            .setRangesMerged(
                RangesMerged.newBuilder().setLeftRangeId(leftId).setRightRangeId(rightId)));
  }

  Outcome commitChange(CommitRequest.Builder request) {
    Outcome outcome = CommitDecision.decideCommit(catalog, request.build()).outcome();
    if (outcome == Outcome.APPLY) {
      applyRecord(CatalogRecord.newBuilder().setCommitted(request));
    }
    return outcome;
  }

  /** Returns a valid flush of one more edit. */
  CommitRequest.Builder createFlush(RangeDescriptor range, int fileCount) {
    SequenceNumber to =
        SequenceNumber.newBuilder()
            .setEpoch(range.getEpoch())
            .setCounter(getFlushedCounter(range) + 1)
            .build();
    return CommitRequest.newBuilder()
        .setIncarnation(range.getOwner())
        .setRangeFlushed(
            RangeFlushed.newBuilder()
                .setRangeId(range.getId())
                .setEpoch(range.getEpoch())
                .setFrom(range.getFlushedSequence())
                .setTo(to)
                .addAllCoveredLogs(range.getPendingLogsList())
                .addAllFiles(createFiles(range.getOwner(), to, fileCount)));
  }

  CommitRequest.Builder createCompaction(
      RangeDescriptor range, List<DataFile> inputs, int outputCount) {
    return CommitRequest.newBuilder()
        .setIncarnation(range.getOwner())
        .setRangeCompacted(
            RangeCompacted.newBuilder()
                .setRangeId(range.getId())
                .setEpoch(range.getEpoch())
                .addAllInputs(inputs.stream().map(DataFile::getId).toList())
                .addAllOutputs(
                    createFiles(
                        range.getOwner(),
                        inputs.get(inputs.size() - 1).getLastSequence(),
                        outputCount)));
  }

  static CommitRequest.Builder createClose(RangeDescriptor range) {
    return CommitRequest.newBuilder()
        .setIncarnation(range.getOwner())
        .setRangeClosed(
            RangeClosed.newBuilder()
                .setRangeId(range.getId())
                .setEpoch(range.getEpoch())
                .setLastCounter(getFlushedCounter(range)));
  }

  long getNextFileNumber() {
    return nextFileNumber;
  }

  private List<DataFile> createFiles(long writer, SequenceNumber lastSequence, int count) {
    List<DataFile> files = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      files.add(
          DataFile.newBuilder()
              .setId(FileId.newBuilder().setIncarnation(writer).setNumber(nextFileNumber++))
              .setLastSequence(lastSequence)
              .build());
    }
    return files;
  }

  private static long getFlushedCounter(RangeDescriptor range) {
    SequenceNumber flushed = range.getFlushedSequence();
    return flushed.getEpoch() == range.getEpoch() ? flushed.getCounter() : 0;
  }
}
