package io.froe.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ExportFileTest {
  @TempDir private Path directory;

  @Test
  void overlappingExportsEachPublishACompleteFile() throws IOException {
    Path file = directory.resolve("rows");

    ExportFile.writeFile(
        file.toString(),
        writer -> {
          writer.append("first,").flush();
          writeText(file, "the second export");
          assertThat(file).hasContent("the second export");
          writer.write("complete");
          return 1;
        });

    assertThat(file).hasContent("first,complete");
  }

  @Test
  void createsTheMissingTargetOfASymbolicLink() throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("target"));

    writeText(link, "new");

    assertThat(link).isSymbolicLink();
    assertThat(directory.resolve("target")).hasContent("new");
  }

  @Test
  void keepsTheModeOfAReplacedFile() throws IOException {
    Path file = Files.createFile(directory.resolve("rows"));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));

    writeText(file, "new");

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-r-----");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void appendsToAFileDescriptor() throws IOException {
    Path file = Files.writeString(directory.resolve("archive"), "old,");
    Process holder =
        new ProcessBuilder("cat")
            .redirectOutput(ProcessBuilder.Redirect.appendTo(file.toFile()))
            .start();
    try {
      writeText(Path.of("/proc/" + holder.pid() + "/fd/1"), "new");
    } finally {
      holder.destroy();
    }

    assertThat(file).hasContent("old,new");
  }

  @Test
  void syncsTheContentBeforeTheRenameAndTheDirectoryAfterIt() throws IOException {
    Path events = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      writeText(directory.resolve("rows"), "text");
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .map(event -> event.getString("path"))
        .satisfiesExactly(
            path -> assertThat(path).endsWith(".partial"),
            path -> assertThat(Path.of(path).normalize()).isEqualTo(directory));
  }

  @Test
  void onlyTheLastWriteEndsALine() throws IOException {
    List<String> writes = new ArrayList<>();
    String text = "d1,2.5\r\n".repeat(5000);

    ExportFile.writeStream(
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            writes.add(new String(bytes, offset, length, UTF_8));
          }
        },
        writer -> {
          writer.write(text);
          return 5000;
        });

    assertThat(String.join("", writes)).isEqualTo(text);
    assertThat(writes.subList(0, writes.size() - 1))
        .isNotEmpty()
        .allMatch(write -> write.length() <= 4096 && !write.endsWith("\n"));
  }

  private static void writeText(Path file, String text) throws IOException {
    ExportFile.writeFile(
        file.toString(),
        writer -> {
          writer.write(text);
          return 1;
        });
  }
}
