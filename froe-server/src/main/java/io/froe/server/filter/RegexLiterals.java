package io.froe.server.filter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes the regular expressions with which clients name one or several strings. */
final class RegexLiterals {
  private static final CharMatcher OPERATORS = CharMatcher.anyOf("\\.+*?()[]{}^$");
  private static final CharMatcher PRINTABLE = CharMatcher.inRange(' ', '~');

  private RegexLiterals() {}

  /**
   * Returns all strings that {@code regex} matches if it is like {@code (a|b\.c)}, or else null.
   */
  static @Nullable List<String> findLiterals(ByteString regex) {
    String text = regex.toString(ISO_8859_1);
    if (!PRINTABLE.matchesAllOf(text)) {
      return null;
    }
    if (text.startsWith("(") && text.endsWith(")")) {
      text = text.substring(text.startsWith("(?:") ? 3 : 1, text.length() - 1);
    }
    List<String> literals = new ArrayList<>();
    StringBuilder literal = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '|') {
        literals.add(literal.toString());
        literal.setLength(0);
      } else if (!OPERATORS.matches(character)) {
        literal.append(character);
      } else if (character == '\\'
          && ++index < text.length()
          && !Character.isLetterOrDigit(text.charAt(index))) {
        literal.append(text.charAt(index));
      } else {
        return null;
      }
    }
    literals.add(literal.toString());
    return literals;
  }
}
