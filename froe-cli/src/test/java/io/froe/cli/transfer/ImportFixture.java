package io.froe.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.froe.cli.command.ByteText;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.TableDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Checks and reads files as {@code froe import} does, for a table with the family "m". */
abstract class ImportFixture {
  final FamilyDescriptor.Builder family = FamilyDescriptor.newBuilder().setName("m");

  @TempDir Path directory;

  InputFile createFile(String fileName, byte[] content, String... options) throws IOException {
    return new InputFile(
        Files.write(directory.resolve(fileName), content),
        fileName,
        CommandLine.populateCommand(new InputOptions(), options),
        TableDescriptor.newBuilder().addFamilies(family).build());
  }

  List<InputCell> importCells(String fileName, byte[] content, String... options)
      throws IOException {
    InputFile file = createFile(fileName, content, options);
    var unused = file.checkRows();
    List<InputCell> cells = new ArrayList<>();
    file.readRows("Reading", (row, lineNumber) -> cells.addAll(InputCell.listCells(row)));
    return cells;
  }

  /** Returns "KEY FAMILY:QUALIFIER=VALUE" for each cell. */
  List<String> readCells(String fileName, byte[] content, String... options) throws IOException {
    return importCells(fileName, content, options).stream()
        .map(
            cell ->
                "%s %s:%s=%s"
                    .formatted(
                        ByteText.formatBytes(cell.rowKey()),
                        cell.family(),
                        ByteText.formatBytes(cell.qualifier()),
                        ByteText.formatBytes(cell.value())))
        .toList();
  }

  List<String> readCsv(String content, String... options) throws IOException {
    return readCells("rows.csv", content.getBytes(UTF_8), options);
  }

  List<String> readJson(String content, String... options) throws IOException {
    return readCells("rows.jsonl", content.getBytes(UTF_8), options);
  }
}
