package io.froe.storage.series;

import static io.froe.storage.series.DecimalField.NO_MATCH;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes texts that differ only in their decimal numbers, such as {@code -3.25} or {@code
 * {"t":21.5,"h":40}}: the literals once, and a stream for each number. Not thread-safe.
 */
final class TextTemplate {
  private final Slices literals;
  private final List<DecimalField> fields = new ArrayList<>();
  private int count;
  private int totalLength;

  /** Creates the template of {@code strings[index]}, with room for all of {@code strings}. */
  TextTemplate(Slices strings, int index) {
    byte[] text = strings.getBuffer();
    literals = new Slices(text, 2);
    DecimalField probe = new DecimalField(1);
    // Bounds the memory when one text is far longer than the others.
    int maxFieldCount = strings.getTotalLength() / strings.getCount() + 1;
    int end = strings.getEnd(index);
    int literalStart = strings.getStart(index);
    int offset = literalStart;
    while (offset < end && fields.size() < maxFieldCount) {
      int numberEnd = probe.parseNumber(0, text, offset, end);
      if (numberEnd == NO_MATCH) {
        offset++;
      } else {
        literals.addSlice(literalStart, offset);
        fields.add(new DecimalField(strings.getCount()));
        literalStart = numberEnd;
        offset = numberEnd;
      }
    }
    literals.addSlice(literalStart, end);
  }

  /** Adds {@code strings[index]} if it matches the template, and returns whether it does. */
  boolean tryAddText(Slices strings, int index) {
    byte[] text = strings.getBuffer();
    int end = strings.getEnd(index);
    int offset = matchLiteral(0, text, strings.getStart(index), end);
    for (int i = 0; i < fields.size() && offset != NO_MATCH; i++) {
      offset = matchLiteral(i + 1, text, fields.get(i).parseNumber(count, text, offset, end), end);
    }
    if (offset != end) {
      return false;
    }
    count++;
    totalLength += strings.getLength(index);
    return true;
  }

  private int matchLiteral(int index, byte[] text, int offset, int end) {
    int literalEnd = offset + literals.getLength(index);
    return offset != NO_MATCH
            && literalEnd <= end
            && Arrays.equals(
                text, offset, literalEnd, text, literals.getStart(index), literals.getEnd(index))
        ? literalEnd
        : NO_MATCH;
  }

  void writeTexts(StreamWriter output) {
    output.writeUnsigned(totalLength);
    output.writeUnsigned(fields.size());
    PrefixCodec.writeStrings(output, literals);
    for (DecimalField field : fields) {
      field.writeNumbers(output, count);
    }
  }

  static Slices readTexts(StreamReader input, int count) {
    int totalLength = input.readCount(input.getRemainingStringBytes());
    DecimalField[] fields = new DecimalField[input.readCount(totalLength / Math.max(1, count))];
    Slices literals = PrefixCodec.readStrings(input, fields.length + 1);
    input.reserveStringBytes(totalLength - literals.getTotalLength());
    for (int i = 0; i < fields.length; i++) {
      fields[i] = DecimalField.readNumbers(input, count);
    }
    Slices strings = Slices.allocateSlices(totalLength, count);
    byte[] text = strings.getBuffer();
    int offset = 0;
    for (int index = 0; index < count; index++) {
      int start = offset;
      offset = literals.copySlice(0, text, offset);
      for (int i = 0; i < fields.length; i++) {
        offset = literals.copySlice(i + 1, text, fields[i].formatNumber(index, text, offset));
      }
      strings.addSlice(start, offset);
    }
    return strings;
  }
}
