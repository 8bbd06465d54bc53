package io.froe.bench.hbase;

import static io.froe.bench.hbase.HBaseTableDriver.FAMILY_BYTES;

import io.froe.bench.driver.SeriesTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AdvancedScanResultConsumer;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.AsyncTable;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.CompactionState;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.io.compress.Compression;
import org.apache.hadoop.hbase.io.encoding.DataBlockEncoding;
import org.apache.hadoop.hbase.util.Threads;

/** A table of samples in HBase, with FAST_DIFF and Zstandard. */
final class HBaseSeriesTable implements SeriesTable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private final AsyncConnection connection;
  private final AsyncTable<AdvancedScanResultConsumer> table;

  HBaseSeriesTable(AsyncConnection connection, TableName name) {
    this.connection = connection;
    table = connection.getTable(name);
  }

  static ColumnFamilyDescriptorBuilder createFamily(Duration maxAge) {
    return ColumnFamilyDescriptorBuilder.newBuilder(FAMILY_BYTES)
        .setDataBlockEncoding(DataBlockEncoding.FAST_DIFF)
        .setCompressionType(Compression.Algorithm.ZSTD)
        .setMaxVersions(Integer.MAX_VALUE)
        .setTimeToLive(maxAge.isZero() ? HConstants.FOREVER : (int) maxAge.toSeconds());
  }

  @Override
  public CompletableFuture<?> writeSamples(List<Sample> samples) {
    List<Put> puts = new ArrayList<>(samples.size());
    for (Sample sample : samples) {
      Put put = new Put(sample.key(), sample.timestampMillis(), true);
      for (int index = 0; index < sample.values().length; index++) {
        put.addColumn(FAMILY_BYTES, sample.qualifiers()[index], sample.values()[index]);
      }
      puts.add(put);
    }
    return table.putAll(puts);
  }

  /** Sends single rows as one batch of gets, and ranges as concurrent scans. */
  @Override
  public CompletableFuture<?> readCells(Query query, CellConsumer consumer) {
    KeyRange first = query.ranges().get(0);
    if (Arrays.equals(first.startKey(), first.endKey())) {
      List<Get> gets = query.ranges().stream().map(range -> createGet(query, range)).toList();
      return gets.size() == 1
          ? table.get(gets.get(0)).thenAccept(row -> visitCells(row, consumer))
          : table.getAll(gets).thenAccept(rows -> rows.forEach(row -> visitCells(row, consumer)));
    }
    if (query.ranges().size() == 1) {
      return HBaseTableDriver.visitRows(
          table, createScan(query, first), row -> visitCells(row, consumer));
    }
    List<CompletableFuture<List<Result>>> scans =
        query.ranges().stream().map(range -> table.scanAll(createScan(query, range))).toList();
    return CompletableFuture.allOf(scans.toArray(CompletableFuture[]::new))
        .thenRun(
            () -> scans.forEach(scan -> scan.join().forEach(row -> visitCells(row, consumer))));
  }

  private static Get createGet(Query query, KeyRange range) {
    try {
      return new Get(range.startKey())
          .setTimeRange(query.minTimestampMillis(), Long.MAX_VALUE)
          .readVersions(query.isLatestOnly() ? 1 : Integer.MAX_VALUE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Scan createScan(Query query, KeyRange range) {
    Scan scan = new Scan(createGet(query, range)).withStopRow(range.endKey());
    return query.rowLimit() == 0
        ? scan
        : scan.setLimit(query.rowLimit()).setReadType(Scan.ReadType.PREAD);
  }

  private static void visitCells(Result row, CellConsumer consumer) {
    if (row.isEmpty()) {
      return;
    }
    byte[] key = row.getRow();
    for (Cell cell : row.rawCells()) {
      consumer.acceptCell(
          key, CellUtil.cloneQualifier(cell), cell.getTimestamp(), CellUtil.cloneValue(cell));
    }
  }

  @Override
  public void compactTable() {
    connection.getAdmin().flush(table.getName()).join();
    connection.getAdmin().majorCompact(table.getName()).join();
    do {
      Threads.sleepWithoutInterrupt(POLL_INTERVAL.toMillis());
    } while (connection.getAdmin().getCompactionState(table.getName()).join()
        != CompactionState.NONE);
    Threads.sleepWithoutInterrupt(POLL_INTERVAL.toMillis()); // The replaced files are archived.
  }

  @Override
  public long getFileBytes() throws IOException {
    Configuration configuration = connection.getConfiguration();
    Path pattern =
        new Path(
            configuration.get("hbase.rootdir"),
            "data/default/" + table.getName() + "/*/" + HBaseTableDriver.FAMILY + "/*");
    return Arrays.stream(pattern.getFileSystem(configuration).globStatus(pattern))
        .mapToLong(FileStatus::getLen)
        .sum();
  }
}
