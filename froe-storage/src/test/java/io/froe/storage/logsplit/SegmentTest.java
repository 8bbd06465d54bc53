package io.froe.storage.logsplit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryType;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentTest {
  @ParameterizedTest
  @CsvSource({
    // editCount, common prefix length, maximum suffix length, distinct byte values
    "1, 0, 4, 256",
    "20000, 0, 16, 256",
    "20000, 0, 20, 2",
    "5000, 7, 3, 3",
    "5000, 16, 1, 1",
    "2000, 125, 12, 2",
    "2000, 300, 4, 4"
  })
  void sortsAndSeeksLikeTheComparator(
      int editCount, int prefixLength, int maxSuffixLength, int byteValueCount) throws IOException {
    Random random = new Random(editCount + prefixLength);
    List<byte[]> records = new ArrayList<>();
    for (int counter = 1; counter <= editCount; counter++) {
      byte[] row = new byte[prefixLength + 1 + random.nextInt(maxSuffixLength)];
      for (int i = prefixLength; i < row.length; i++) {
        row[i] = (byte) -random.nextInt(byteValueCount);
      }
      EntryType type = random.nextInt(4) == 0 ? EntryType.DELETE_COLUMN : EntryType.PUT;
      records.add(
          TestEdits.createEdit(
              5, counter, ByteString.copyFrom(row), type, random.nextInt(3), null));
    }
    List<List<byte[]>> blocks = new ArrayList<>(Lists.partition(records, 97));
    Collections.shuffle(blocks, random);
    Segment segment = new Segment(/* memoryBudget= */ 8 << 20);
    for (List<byte[]> block : blocks) {
      segment.addEntries(TestEdits.decodeRecords(block).getBatch());
    }

    CellCursor cursor = segment.sortEntries().openCursor(ReadMode.CACHED_ONLY);
    List<Entry> entries = TestEdits.readEntries(cursor.seek(SeekKeys.beforeAll()), cursor);

    assertThat(entries).isSortedAccordingTo(Entry::compareKey);
    assertThat(entries.stream().mapToLong(Entry::getCounter).sorted().toArray())
        .isEqualTo(LongStream.rangeClosed(1, editCount).toArray());
    assertThat(cursor.findLastBefore(null).compareKey(entries.get(editCount - 1))).isZero();
    assertThat(cursor.findLastBefore(entries.get(0))).isNull();
    for (int i = 0; i < 200 && editCount > 1; i++) {
      int index = random.nextInt(editCount - 1);
      Entry later = entries.get(index + 1 + random.nextInt(Math.min(40, editCount - index - 1)));
      assertThat(cursor.findLastBefore(entries.get(index + 1)).compareKey(entries.get(index)))
          .isZero();
      assertThat(cursor.seek(entries.get(index)).compareKey(entries.get(index))).isZero();
      assertThat(cursor.seekForward(later).compareKey(later)).isZero();
      assertThat(cursor.seekForward(SeekKeys.afterRow(entries.get(editCount - 1)))).isNull();
    }
  }

  @Test
  void listsRangeEdits() throws IOException {
    Segment segment = new Segment(/* memoryBudget= */ 1 << 20);
    segment.addEntries(
        TestEdits.decodeRecords(
                List.of(
                    TestEdits.createPut(5, 1),
                    TestEdits.createEdit(
                        5, 2, ByteString.EMPTY, EntryType.DROP_ROW_RANGE, 0, null)))
            .getBatch());

    CellSource source = segment.sortEntries();

    assertThat(source.getRangeEdits(ReadMode.CACHED_ONLY).toList())
        .extracting(edit -> edit.getSequence().counter())
        .containsExactly(2L);
  }
}
