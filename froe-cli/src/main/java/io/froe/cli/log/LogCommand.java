package io.froe.cli.log;

import com.google.common.base.Ascii;
import com.google.rpc.Code;
import io.froe.cli.command.ByteText;
import io.froe.cli.command.OutputOptions;
import io.froe.cli.command.Report;
import io.froe.cli.command.SettingsOptions;
import io.froe.cli.command.StandardOutput;
import io.froe.client.status.FroeException;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.log.LogFileNames;
import io.froe.log.copy.PrefixCopy;
import io.froe.log.read.LogReader;
import io.froe.protocol.LogExtent;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.StorePaths;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.edit.EditReader;
import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code froe log}: reads a server's log without fencing it, and needs no coordinator. */
@Command(
    name = "log",
    description = "Inspect a table server's log in the file store.",
    footer = "  froe log dump 17 --config /etc/froe/server-0.properties")
public final class LogCommand {
  private final EditReader edit = new EditReader();
  private final EntryEncoder encoder = new EntryEncoder(1024);

  @Command(
      name = "dump",
      description = {
        "Print the edits of a log in order; with --json, one object a line.",
        "It may include edits that were never acknowledged, and some twice."
      },
      footer = "  froe log dump 17 --config froe-cluster/conf/server-0.properties")
  void dumpLog(
      @Parameters(
              paramLabel = "LOG",
              description = "An incarnation from `admin servers`, or the path of one log file.")
          String log,
      @Option(
              names = "--epoch",
              paramLabel = "EPOCH",
              description = "Only the edits of the range with this epoch.")
          long epoch,
      @Mixin SettingsOptions settings,
      @Mixin OutputOptions output)
      throws IOException {
    try (HdfsFileStore fileStore = HdfsFileStore.connect(settings.readSettings());
        Writer writer = StandardOutput.openWriter()) {
      printLog(fileStore, log, epoch, output, writer);
    }
  }

  /** Prints the edits of every file, and then throws if the file numbers have a gap. */
  void printLog(FileStore fileStore, String log, long epoch, OutputOptions output, Writer writer)
      throws IOException {
    List<String> paths = listLogFiles(fileStore, log);
    for (String path : paths) {
      LogExtent extent;
      try (ReadableFile file = fileStore.openFile(path)) {
        extent = LogExtent.newBuilder().setPath(path).setLength(file.getLength()).build();
      }
      writer.write(output.isJson() ? "" : "# " + path + " length=" + extent.getLength() + "\n");
      LogReader.read(
          fileStore,
          extent,
          0,
          extent.getLength(),
          (bytes, offset, length) -> {
            if (epoch == 0 || EditReader.getEpoch(bytes, offset) == epoch) {
              edit.reset(bytes, offset, length);
              writer.write(output.isJson() ? formatJson(path) : formatText());
            }
          });
    }
    checkFileNumbers(log, paths);
  }

  /** A trim deletes in ascending order, so only the first number is arbitrary. */
  private static void checkFileNumbers(String log, List<String> paths) throws IOException {
    for (int index = 1; index < paths.size(); index++) {
      long expectedNumber = parseFileNumber(paths.get(index - 1)) + 1;
      if (parseFileNumber(paths.get(index)) != expectedNumber) {
        throw new IOException(
            "the log of incarnation=%s lacks fileNumber=%s, so the output may lack edits"
                .formatted(log, expectedNumber));
      }
    }
  }

  private static long parseFileNumber(String path) {
    String sourcePath = PrefixCopy.parsePath(path).map(PrefixCopy::sourcePath).orElse(path);
    return LogFileNames.parseFileNumber(sourcePath.substring(sourcePath.lastIndexOf('/') + 1))
        .orElseThrow();
  }

  private static List<String> listLogFiles(FileStore fileStore, String log) throws IOException {
    if (!log.matches("[0-9]{1,18}")) {
      return List.of(log);
    }
    long incarnation = Long.parseLong(log);
    for (String directory :
        List.of(
            StorePaths.getLogDirectory(incarnation),
            StorePaths.getSealedLogDirectory(incarnation))) {
      if (fileStore.exists(directory)) {
        return PrefixCopy.listReadPaths(fileStore, directory);
      }
    }
    throw new FroeException(Code.NOT_FOUND, "incarnation " + log + " has no log in the file store");
  }

  private String formatText() {
    StringBuilder text = new StringBuilder();
    for (Entry entry : readEntries()) {
      text.append("epoch=" + edit.getEpoch() + " counter=" + edit.getCounter())
          .append(" " + Ascii.toLowerCase(entry.getType().name()))
          .append(" row=\"" + ByteText.formatBytes(entry.getRow()))
          .append("\" family_id=" + entry.getFamilyId())
          .append(" qualifier=\"" + ByteText.formatBytes(entry.getQualifier()))
          .append("\" timestamp=" + entry.getTimestamp())
          .append(" value=\"" + ByteText.formatBytes(entry.getValue()) + "\"\n");
    }
    return text.toString();
  }

  private String formatJson(String path) {
    Report report =
        new Report()
            .addField("file", path)
            .addField("epoch", edit.getEpoch())
            .addField("counter", edit.getCounter())
            .addField("has_token", edit.hasToken())
            .addJsonList("mutations", readEntries().stream().map(this::describeEntry).toList());
    return OutputOptions.formatJson(report) + "\n";
  }

  private Report describeEntry(Entry entry) {
    return new Report()
        .addField("type", entry.getType().name())
        .addBytesField("key", entry.getRow())
        .addField("family_id", entry.getFamilyId())
        .addBytesField("qualifier", entry.getQualifier())
        .addField("timestamp_micros", entry.getTimestamp())
        .addBytesField("value", entry.getValue());
  }

  private List<Entry> readEntries() {
    List<Entry> entries = new ArrayList<>();
    while (edit.hasNextEntry()) {
      encoder.clear();
      int offset = edit.addNextEntry(encoder);
      entries.add(Entry.of(encoder.getBuffer(), offset).copy());
    }
    return entries;
  }
}
