package io.froe.cli.transfer;

import java.util.List;
import java.util.regex.Pattern;

/** Classifies CSV fields for the detection of a layout. No stored value depends on this. */
final class FieldPatterns {
  private static final int MAX_FIELD_LENGTH = 64;
  private static final Pattern NUMBER =
      Pattern.compile("[-+−]?\\p{Sc}?[.,]?\\d[\\d.,'\\h]*+([eE][-+]?\\d+)?[%\\p{Sc}]?");
  private static final String MONTH = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\\.?";
  private static final Pattern TIME =
      Pattern.compile(
          "\\d{1,4}[-/.]\\w{1,3}[-/.]\\d{1,4}([T ].*)?|\\d{1,2}:\\d\\d(:\\d\\d.*| ?[AaPp][Mm])?"
              + "|(?i:([a-z]+,? )?(\\d{1,2}\\.? %1$s|%1$s +\\d{1,2}),? \\d.*)".formatted(MONTH));
  private static final Pattern YEAR_OR_CLOCK_TIME =
      Pattern.compile(
          "(?<!\\d)(19|20)\\d\\d(?!\\d)|\\d:\\d\\d"
              + "|^(\\d\\d[-.]\\d\\d[-.]|\\d\\d?/\\d\\d?/|\\d\\d?-(?i:%s)-)\\d\\d$"
                  .formatted(MONTH));
  private static final Pattern MISSING_VALUE = Pattern.compile("(?i)-*|#?n/?a|nan|null|none");
  private static final Pattern RULE = Pattern.compile("\\s*+:?[-=_─]++:?\\s*+");
  private static final String SYMBOL =
      "([nuµμmcdhkMG]?(m|g|s|l|L|A|V|W|Wh|Ah|VA|Pa|bar|Hz|J|N|S|B|mol|Ω|[Oo]hms?)|[CFK]|%(RH)?"
          + "|[°º] ?[CF]?|(?i:deg(rees?)?[ _]?(c|f|north|east)?|celsius|kelvin|percent|volts?|amps?"
          + "|watts?|meters?|seconds?|sec|min|h|pp[mb]|psi|rpm|mph|knots|dbm?|lux|ft|RN))"
          + "(\\^?-?[1-3]|[²³])?";
  private static final String BRACKETED = "\\[.*]|\\(.*\\)";
  private static final Pattern UNIT =
      Pattern.compile(BRACKETED + "|" + SYMBOL + "([/ .·*]" + SYMBOL + "){0,3}");
  private static final Pattern UNITS_LABEL =
      Pattern.compile(BRACKETED + "|-|TS|UTC|m?s|(?i:#? ?units?|(yy|dd|mm|hh)[-ymdhst/.: ]{3,})");

  private FieldPatterns() {}

  static boolean isNumberOrTime(String field) {
    return matchesField(NUMBER, field) || isTime(field);
  }

  static boolean isTime(String field) {
    return matchesField(TIME, field);
  }

  /** Unlike {@link #isTime}, excludes versions and part numbers, such as 1.0.0 and 10-AB-100. */
  static boolean isCertainTime(String field) {
    return isTime(field) && YEAR_OR_CLOCK_TIME.matcher(field).find();
  }

  /** Returns whether the field is neither a number, nor a time, nor a missing value. */
  static boolean isText(String field) {
    return !isNumberOrTime(field) && !matchesField(MISSING_VALUE, field);
  }

  static boolean isUnit(String field) {
    return isText(field) && matchesField(UNIT, field);
  }

  /** Returns whether a line of units can have this field in the column of the row key. */
  static boolean isUnitsLabel(String field) {
    return matchesField(UNITS_LABEL, field);
  }

  /** Returns whether the fields form a horizontal rule, such as {@code --,----,-}. */
  static boolean isRule(List<String> fields) {
    return fields.stream().allMatch(field -> field.isBlank() || RULE.matcher(field).matches())
        && fields.stream().filter(field -> !field.isBlank()).count() > 1;
  }

  private static boolean matchesField(Pattern pattern, String field) {
    return field.length() <= MAX_FIELD_LENGTH && pattern.matcher(field.strip()).matches();
  }
}
