package io.froe.cli.transfer;

import io.froe.cli.command.ExitCodes;
import io.froe.cli.command.OutputOptions;
import io.froe.cli.data.TableConnection;
import io.froe.cli.data.TableOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code froe import}: checks the whole file first, so that an invalid one changes nothing. */
@Command(
    name = "import",
    description = "Check a CSV or JSON Lines file, and if every line is valid, write its rows.",
    footer = "  froe import telemetry readings.csv --family metrics")
public final class ImportCommand implements Callable<Integer> {
  @Mixin private TableOptions table = new TableOptions();

  @Parameters(index = "1", paramLabel = "FILE", description = "The file, or - for standard input.")
  private String fileName = "";

  @Mixin private InputOptions input = new InputOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    try (TableConnection connection = table.openTable();
        InputFile inputFile =
            new InputFile(
                isRegularFile() ? Path.of(fileName) : copyToTemporaryFile(),
                fileName,
                input,
                connection.getTable())) {
      InputFile.CheckResult result;
      try {
        result = inputFile.checkRows();
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(e.getMessage() + "\nNothing was imported.", e);
      }
      writeRows(inputFile, connection);
      Long collectedCellCount =
          result.needsReadBack()
              ? countHiddenCells(inputFile, connection::scanRows)
              : Long.valueOf(result.collectedCellCount());
      if (collectedCellCount != null && collectedCellCount > 0) {
        System.err.printf(
            "froe: warning: %s cells exceed the max-age or max-versions of their family, and will"
                + " not be readable; see `froe family update`%n",
            collectedCellCount);
      }
      output.printReport(result.summary().addField("collected_cell_count", collectedCellCount));
    }
    return ExitCodes.SUCCESS;
  }

  /** Returns null if the rows cannot be read back, which does not fail their import. */
  static @Nullable Long countHiddenCells(
      InputFile inputFile, HiddenCellCounter.TableReader reader) {
    try {
      return HiddenCellCounter.countHiddenCells(inputFile, reader);
    } catch (IOException | IllegalArgumentException e) {
      System.err.println(
          "froe: warning: every row is imported, but the collected cells cannot be counted: "
              + ExitCodes.describeFailure(e));
      return null;
    }
  }

  private static void writeRows(InputFile inputFile, TableConnection connection)
      throws IOException {
    ImportWriter writer = new ImportWriter(connection);
    try {
      inputFile.readRows("Importing", writer::addRow);
    } catch (IllegalArgumentException e) {
      writer.finishWrites();
      throw new IOException(e.getMessage() + "\nOnly the rows before that point are imported.", e);
    }
    writer.finishWrites();
  }

  private boolean isRegularFile() {
    return !fileName.equals("-") && Files.isRegularFile(Path.of(fileName));
  }

  private Path copyToTemporaryFile() throws IOException {
    Path copy = Files.createTempFile("froe-import", "");
    copy.toFile().deleteOnExit();
    try (InputStream source =
            fileName.equals("-") ? System.in : Files.newInputStream(Path.of(fileName));
        OutputStream destination = Files.newOutputStream(copy)) {
      source.transferTo(destination);
    }
    return copy;
  }
}
