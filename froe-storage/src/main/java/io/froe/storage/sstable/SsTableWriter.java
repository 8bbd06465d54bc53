package io.froe.storage.sstable;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.WritableFile;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryStream;
import io.froe.storage.cell.PutBatch;
import io.froe.storage.cell.Sequence;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Writes one SSTable from entries in strictly ascending order. Blocks; not thread-safe.
 *
 * <p>Memory holds one data block, one partition and the unwritten part of the index above it. After
 * an exception, the caller aborts the file.
 */
public final class SsTableWriter {
  /** Adds series blocks. */
  public static final int SERIES_VERSION = 2;

  /** Adds time bounds, chunked blocks, and the directories of series blocks. */
  public static final int COLUMNAR_VERSION = 3;

  /** Adds row gaps to the summary, and index nodes below a large root. */
  public static final int GAP_VERSION = 4;

  /** Readers accept every version up to this one. */
  public static final int FORMAT_VERSION = GAP_VERSION;

  private static final byte[] EMPTY = {};

  private final WritableFile file;
  private final int formatVersion;
  private final Codec codec;
  private final BlockWriter output;
  private final IndexWriter index;
  private final DataBlockWriter data;
  private final BlockBuilder summary = new BlockBuilder();
  private final RowGapSelector gaps = new RowGapSelector();
  private final BlockBuilder lastKeyBuffer = new BlockBuilder();
  private final Entry lastKey = new Entry();
  private final Entry batchEntry = new Entry();
  private final byte[] batchEntryBuffer = new byte[PutBatch.MAX_ENTRY_BYTES];
  private @Nullable Entry firstRowKey;
  private Sequence lastEdit = Sequence.MIN;
  private long entryCount;

  public SsTableWriter(Settings settings, WritableFile file, int formatVersion) {
    this.file = file;
    this.formatVersion = formatVersion;
    codec = settings.get(SsTableSettings.CODEC);
    output = new BlockWriter(file, settings.get(SsTableSettings.SYNC_SIZE));
    index = new IndexWriter(settings, output, formatVersion);
    data = new DataBlockWriter(settings, formatVersion, output, index);
  }

  /** Returns the newest format that every member of the cluster reads. */
  public static int getFormatVersion(ClusterVersion clusterVersion) {
    return clusterVersion.isFinalized() ? FORMAT_VERSION : COLUMNAR_VERSION;
  }

  public void add(Entry entry) throws IOException {
    boolean startsRow = startAddition(entry);
    if (entry.isAfter(lastEdit)) {
      lastEdit = Sequence.afterEdit(entry.getEpoch(), entry.getCounter());
    }
    data.addEntry(entry, startsRow, lastKey);
    finishAddition(entry, 1);
  }

  public void addPuts(PutBatch batch) throws IOException {
    batch.putEntry(0, 0, batchEntryBuffer, 0);
    boolean startsRow = startAddition(batchEntry.wrap(batchEntryBuffer, 0));
    lastEdit = Sequence.max(lastEdit, batch.findLastEdit());
    data.addPuts(batch, batchEntry, startsRow, lastKey);
    batch.putEntry(batch.getRunCount() - 1, batch.getCellCount() - 1, batchEntryBuffer, 0);
    finishAddition(batchEntry.wrap(batchEntryBuffer, 0), batch.getCellCount());
  }

  /** Returns whether {@code first} starts a row. */
  private boolean startAddition(Entry first) throws IOException {
    boolean startsRow = entryCount == 0 || checkOrder(first);
    if (first.isRangeEdit()) {
      summary.addEntry(first);
    } else if (firstRowKey == null) {
      firstRowKey = Entry.of(Entries.copyKey(first.getBuffer(), first.getOffset()), 0);
    }
    if (startsRow && entryCount > 0 && formatVersion >= GAP_VERSION) {
      gaps.addRows(lastKey, first, getFileLength());
    }
    output.syncIfDue();
    return startsRow;
  }

  private void finishAddition(Entry last, int addedCount) {
    lastKeyBuffer.clear();
    lastKeyBuffer.addKey(last, EMPTY);
    lastKeyBuffer.wrapLastEntry(lastKey);
    entryCount += addedCount;
  }

  /** Adds the rest of {@code entries}, which the caller closes. */
  public void addAll(EntryStream entries) throws IOException {
    for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
      add(entry);
      for (PutBatch batch = entries.nextPuts(); batch != null; batch = entries.nextPuts()) {
        addPuts(batch);
      }
    }
  }

  public long getEntryCount() {
    return entryCount;
  }

  public long getIndexMemoryBytes() {
    return index.getMemoryBytes();
  }

  /** Returns the bytes written to the file so far. */
  public long getFileLength() {
    return output.getFileLength();
  }

  /** Writes the rest, syncs and closes the file, and returns its length. */
  public long finish(byte[] metadata) throws IOException {
    data.finishBlocks(lastKey);
    index.finishPartitions();
    Footer footer =
        new Footer(
            output.writeBlock(codec, metadata, metadata.length),
            writeSummary(),
            index.writeRoot(),
            formatVersion);
    byte[] footerContent = footer.encode();
    output.writeBlock(Codec.NONE, footerContent, footerContent.length);
    file.close();
    return getFileLength();
  }

  private BlockHandle writeSummary() throws IOException {
    if (firstRowKey != null) {
      summary.addKey(
          firstRowKey,
          formatVersion >= COLUMNAR_VERSION
              ? Summary.encodeValue(lastEdit, gaps.encodeGaps(getFileLength()))
              : EMPTY);
    }
    return output.writeBlock(codec, summary.getContent(), summary.getLength());
  }

  /** Returns whether {@code entry} has another row than the last entry. */
  private boolean checkOrder(Entry entry) {
    int rowOrder =
        Entries.compareRows(lastKey.getBuffer(), 0, entry.getBuffer(), entry.getOffset());
    checkArgument(
        rowOrder < 0
            || (rowOrder == 0
                && Entries.compareInSameRow(
                        lastKey.getBuffer(), 0, entry.getBuffer(), entry.getOffset())
                    < 0),
        "entry=(%s) does not sort after lastEntry=(%s); the file is abandoned",
        entry,
        lastKey);
    return rowOrder != 0;
  }
}
