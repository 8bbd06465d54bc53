package io.froe.storage.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntriesTest {
  @Test
  void decodesEveryEncodedField() {
    byte[] source = {9, 1, 2, 3, 4, 5, 6};
    EntryEncoder encoder =
        new EntryEncoder(0).setRow(source, 1, 2).setSequence(1L << 40, 300, 99_999);
    encoder.addDeleteRow();
    int offset =
        encoder.addEntry(EntryType.AGGREGATE_INPUT, 70_000, source, 3, 1, 123L << 33, source, 4, 3);

    Entry entry = Entry.of(encoder.getBuffer(), offset);
    assertThat(entry.getRow().toByteArray()).containsExactly(1, 2);
    assertThat(entry.getType()).isEqualTo(EntryType.AGGREGATE_INPUT);
    assertThat(entry.getFamilyId()).isEqualTo(70_000);
    assertThat(entry.getQualifier().toByteArray()).containsExactly(3);
    assertThat(entry.getTimestamp()).isEqualTo(123L << 33);
    assertThat(entry.getSequence()).isEqualTo(new Sequence(1L << 40, 300, 99_999));
    assertThat(entry.getValue().toByteArray()).containsExactly(4, 5, 6);
    assertThat(offset + entry.getLength()).isEqualTo(encoder.getLength());
    assertThat(Entries.isWellFormed(encoder.getBuffer(), offset, encoder.getLength())).isTrue();
    assertThat(Entries.isWellFormed(encoder.getBuffer(), offset, encoder.getLength() - 1))
        .isFalse();
  }

  @Test
  void ordersByDecodedFields() {
    Comparator<ByteString> byteOrder = ByteString.unsignedLexicographicalComparator();
    Comparator<Entry> expectedOrder =
        Comparator.comparing(Entry::getRow, byteOrder)
            .thenComparingInt(Entry::getFamilyId)
            .thenComparing(Entry::getQualifier, byteOrder)
            .thenComparing(Entry::getType)
            .thenComparing(Entry::getTimestamp, Comparator.reverseOrder())
            .thenComparing(Entry::getSequence, Comparator.reverseOrder());

    for (int prefixLength : new int[] {0, 7, 30}) {
      assertThat(
              TestEntries.createRandomEntries(new Random(1), prefixLength, 5000).stream().toList())
          .hasSize(5000)
          .isSortedAccordingTo(expectedOrder);
    }
  }
}
