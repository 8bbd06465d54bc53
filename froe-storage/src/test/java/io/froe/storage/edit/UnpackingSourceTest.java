package io.froe.storage.edit;

import static io.froe.storage.cell.TestEntries.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.cell.EntryType;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.cell.TestEntries;
import io.froe.storage.memtable.Memtable;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnpackingSourceTest {
  private final Memtable memtable = new Memtable();
  private final NavigableSet<Entry> expected = TestEntries.createSortedSet();
  private final EditPacker packer = new EditPacker();
  private final EditEncoder edit = new EditEncoder();

  @ParameterizedTest
  @ValueSource(ints = {5, 30, 200, 2000})
  void showsTheEntriesOfTheUnpackedEdits(int editCount) throws Exception {
    Random random = new Random(editCount);
    addEdits(random, editCount);

    for (int round = 0; round < 10; round++) {
      TestEntries.assertCursorMatches(openCursor(), expected, random, /* prefixLength= */ 0);
    }
  }

  @Test
  void followsTheSeekKeysOfARowRead() throws Exception {
    addEdits(new Random(1), 400);
    CellCursor cursor = openCursor();

    for (Entry entry : expected) {
      for (Entry target :
          List.of(
              SeekKeys.afterColumn(entry),
              SeekKeys.beforeFamily(entry, entry.getFamilyId() + 1),
              SeekKeys.afterRow(entry))) {
        assertThat(toBytes(cursor.seek(entry))).isEqualTo(toBytes(entry));
        assertThat(toBytes(cursor.seekForward(target)))
            .isEqualTo(toBytes(expected.ceiling(target)));
        assertThat(toBytes(cursor.seek(target))).isEqualTo(toBytes(expected.ceiling(target)));
        assertThat(toBytes(cursor.findLastBefore(target)))
            .isEqualTo(toBytes(expected.lower(target)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void packsNoEditThatItsRowKeyWouldMakeLarge(int cellCount) throws Exception {
    edit.beginEdit(ByteString.copyFrom(new byte[4096]), null, ByteString.EMPTY);
    for (int i = 0; i < cellCount; i++) {
      edit.addMutation(EntryType.PUT, 1, ByteString.EMPTY, i, ByteString.EMPTY);
    }
    edit.finishEdit(1, 1, 0);

    assertThat(packer.tryPackEdit(openEdit(), new EntryEncoder(0))).isEqualTo(cellCount == 2);
  }

  private void addEdits(Random random, int editCount) throws InvalidRequestException {
    for (int counter = 1; counter <= editCount; counter++) {
      ByteString row = createKey(random, 1 + random.nextInt(4));
      edit.beginEdit(row, null, ByteString.EMPTY);
      for (int count = 1 + random.nextInt(1 << random.nextInt(5)); count > 0; count--) {
        addMutation(random);
      }
      edit.finishEdit(/* epoch= */ 300, counter, /* serverTimestamp= */ random.nextInt(3));
      for (EditReader reader = openEdit(); reader.hasNextEntry(); ) {
        EntryEncoder entries = new EntryEncoder(0);
        reader.addNextEntry(entries);
        expected.add(Entry.of(entries.getBuffer(), 0));
      }
      EditReader reader = openEdit();
      EntryEncoder entries = new EntryEncoder(0);
      if (packer.tryPackEdit(reader, entries)) {
        memtable.add(entries.getBuffer(), 0);
      }
      while (reader.hasNextEntry()) {
        int offset = reader.addNextEntry(entries);
        memtable.add(entries.getBuffer(), offset);
      }
    }
    assertThat(memtable.getEntryCount()).isLessThan(expected.size());
  }

  private void addMutation(Random random) throws InvalidRequestException {
    int familyId = 1 + random.nextInt(2) * 255;
    ByteString qualifier = createKey(random, random.nextInt(3));
    ByteString value = createKey(random, random.nextInt(9));
    switch (random.nextInt(30)) {
      case 0 -> edit.addMutation(EntryType.DELETE_ROW, 0, ByteString.EMPTY, 0, ByteString.EMPTY);
      case 1 -> edit.addMutation(EntryType.DELETE_COLUMN, familyId, qualifier, 0, ByteString.EMPTY);
      case 2, 3, 4 -> edit.addCellAtServerTime(EntryType.PUT, familyId, qualifier, value);
      default -> edit.addMutation(EntryType.PUT, familyId, qualifier, random.nextInt(3), value);
    }
  }

  private EditReader openEdit() {
    EditReader reader = new EditReader();
    reader.reset(edit.getBuffer(), edit.getOffset(), edit.getLength());
    return reader;
  }

  private CellCursor openCursor() {
    return new UnpackingSource(memtable).openCursor(ReadMode.BLOCKING);
  }

  private static ByteString createKey(Random random, int length) {
    return ByteString.copyFrom(TestEntries.createRandomKey(random, 0, length));
  }
}
