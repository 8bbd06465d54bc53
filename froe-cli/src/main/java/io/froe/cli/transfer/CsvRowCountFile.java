package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.froe.cli.command.ExitCodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The row count of a CSV export, in a hidden file beside it. Inside the export, other programs
 * would read it as a row.
 */
record CsvRowCountFile(Path path, long rowCount) {
  private static final String PREFIX = "export_version=1 export_row_count=";
  private static final Pattern CONTENT = Pattern.compile(PREFIX + "(\\d{1,18})\\s*");

  /** Like {@link ExportFile#writeFile}, and records the result if that replaces a regular file. */
  static long writeExport(String fileName, ExportFile.Content content) throws IOException {
    Optional<Path> path = ExportFile.findReplacedFile(fileName).map(CsvRowCountFile::resolvePath);
    long rowCount = ExportFile.writeFile(fileName, content);
    if (path.isPresent()) {
      try {
        var unused =
            ExportFile.replaceFile(
                path.get(),
                writer -> {
                  writer.write(PREFIX + rowCount + "\n");
                  return rowCount;
                });
      } catch (IOException e) {
        System.err.println(
            "froe: warning: the export is complete, but its row count is not recorded: "
                + ExitCodes.describeFailure(e));
      }
    }
    return rowCount;
  }

  /** Returns empty unless an export has recorded the row count of {@code csvFile}. */
  static Optional<CsvRowCountFile> readRowCount(Path csvFile) throws IOException {
    Path path = resolvePath(csvFile.toFile().getCanonicalFile().toPath());
    if (!Files.isRegularFile(path)) {
      return Optional.empty();
    }
    Matcher matcher = CONTENT.matcher(Files.readString(path, ISO_8859_1));
    checkArgument(
        matcher.matches(),
        "%s does not have the form %sN; delete it, or pass --allow-partial",
        path,
        PREFIX);
    return Optional.of(new CsvRowCountFile(path, Long.parseLong(matcher.group(1))));
  }

  /** Returns the evidence that a file with {@code actualRowCount} rows is incomplete, if any. */
  Optional<String> findTruncation(long actualRowCount) {
    return actualRowCount < rowCount
        ? Optional.of(
            "it has %s of the %s rows that %s records".formatted(actualRowCount, rowCount, path))
        : Optional.empty();
  }

  private static Path resolvePath(Path csvFile) {
    return csvFile.resolveSibling("." + csvFile.getFileName() + ".row-count");
  }
}
