package io.froe.cli.transfer;

import java.util.List;
import org.apache.commons.csv.CSVFormat;

/**
 * How to read one CSV file.
 *
 * @param headerLineNumber 0 if the column names come from an option
 * @param header the name of each column, which may be empty
 * @param keyIndexes the columns that form the row key, in its order
 * @param timestampIndexes the columns that form the timestamp, if any
 * @param dataLineNumber the line from which all records are rows
 * @param lastLineNumber the line before those of {@code --footer-lines}, or {@link Long#MAX_VALUE}
 * @param isExport whether the file starts exactly as {@code froe export} writes one
 */
record CsvLayout(
    CSVFormat format,
    int headerLineNumber,
    List<String> header,
    List<Integer> keyIndexes,
    List<Integer> timestampIndexes,
    int dataLineNumber,
    long lastLineNumber,
    boolean isExport) {

  static CSVFormat createFormat(char delimiter) {
    return CSVFormat.RFC4180.builder().setDelimiter(delimiter).build();
  }

  static String describeHeader(int headerLineNumber) {
    return headerLineNumber == 0 ? "--columns" : "the header at line " + headerLineNumber;
  }
}
