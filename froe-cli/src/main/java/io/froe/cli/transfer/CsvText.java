package io.froe.cli.transfer;

import com.google.protobuf.ByteString;
import io.froe.cli.command.ByteText;
import java.util.regex.Pattern;

/**
 * Converts between CSV fields and bytes. A field that a spreadsheet would run as a formula is
 * written after an apostrophe, which the import removes again.
 */
public final class CsvText {
  private static final Pattern FORMULA = Pattern.compile("'*+[=+\\-@\t\r].*", Pattern.DOTALL);
  private static final Pattern NUMBER =
      Pattern.compile("[+-][0-9]*+\\.?[0-9]*+((?<=[0-9]\\.?)[eE][+-]?[0-9]+)?");

  private CsvText() {}

  static String formatField(ByteString bytes, ByteString rowKey) {
    if (!bytes.isValidUtf8()) {
      throw new IllegalArgumentException(
          "row '%s' holds bytes that are not UTF-8, which CSV cannot store; use --format jsonl"
              .formatted(ByteText.formatBytes(rowKey)));
    }
    return escapeFormula(bytes.toStringUtf8());
  }

  public static String escapeFormula(String text) {
    return needsApostrophe(text) ? "'" + text : text;
  }

  static String parseField(String field) {
    return field.startsWith("'") && needsApostrophe(field.substring(1))
        ? field.substring(1)
        : field;
  }

  private static boolean needsApostrophe(String text) {
    return !text.isEmpty()
        && !Character.isLetterOrDigit(text.charAt(0))
        && FORMULA.matcher(text).matches()
        && !NUMBER.matcher(text).matches();
  }
}
