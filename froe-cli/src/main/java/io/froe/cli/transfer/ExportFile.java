package io.froe.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.froe.cli.command.StandardOutput;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.io.IOUtils;

/** The destination of an export. A regular file is complete and durable, or unchanged. */
final class ExportFile {
  private static final String PRIVATE_MODE = "rw-------";

  interface Content {
    /** Returns the number of rows. Does not close {@code writer}. */
    long writeRows(Writer writer) throws IOException;
  }

  private ExportFile() {}

  static boolean isStandardOutput(String fileName) {
    return fileName.equals("-") || fileName.equals("/dev/stdout");
  }

  /** Returns the result of {@code content}. */
  static long writeFile(String fileName, Content content) throws IOException {
    if (isStandardOutput(fileName)) {
      return writeStream(new StandardOutput(), content);
    }
    Optional<Path> replacedFile = findReplacedFile(fileName);
    if (replacedFile.isPresent()) {
      return replaceFile(replacedFile.get(), content);
    }
    try (OutputStream output =
        Files.newOutputStream(Path.of(fileName).toAbsolutePath(), StandardOpenOption.APPEND)) {
      return writeStream(output, content);
    }
  }

  /** Returns the regular file that an export creates or replaces, or empty for a stream. */
  static Optional<Path> findReplacedFile(String fileName) throws IOException {
    if (isStandardOutput(fileName)) {
      return Optional.empty();
    }
    Path file = Path.of(fileName).toAbsolutePath();
    if (Files.notExists(file)) {
      return Files.isSymbolicLink(file)
          ? findReplacedFile(file.resolveSibling(Files.readSymbolicLink(file)).toString())
          : Optional.of(file);
    }
    return Files.isRegularFile(file) && !isDescriptor(file)
        ? Optional.of(file.toRealPath())
        : Optional.empty();
  }

  static long writeStream(OutputStream output, Content content) throws IOException {
    UnterminatedOutput chunks = new UnterminatedOutput(output);
    Writer writer = new BufferedWriter(new OutputStreamWriter(chunks, UTF_8));
    try {
      return content.writeRows(writer);
    } finally {
      // The format's writer has not terminated the last line of a failed export.
      writer.flush();
    }
  }

  /** Returns whether {@code file} leads to a descriptor that the shell has opened, as /dev/fd/3. */
  private static boolean isDescriptor(Path file) throws IOException {
    return Files.isSymbolicLink(file)
        && (file.resolveSibling(".").toRealPath().startsWith("/proc")
            || isDescriptor(file.resolveSibling(Files.readSymbolicLink(file))));
  }

  static long replaceFile(Path file, Content content) throws IOException {
    Path partialFile = file.resolveSibling("froe-export-" + UUID.randomUUID() + ".partial");
    partialFile.toFile().deleteOnExit();
    boolean isReplacement = Files.exists(file);
    long rowCount;
    try (FileChannel channel =
        FileChannel.open(
            partialFile,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(
                PosixFilePermissions.fromString(isReplacement ? PRIVATE_MODE : "rw-rw-rw-")))) {
      if (isReplacement) {
        copyAccess(file, partialFile);
      }
      rowCount = writeStream(Channels.newOutputStream(channel), content);
      channel.force(/* metaData= */ true);
    }
    Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    IOUtils.fsync(file.resolveSibling(".").toFile());
    return rowCount;
  }

  private static void copyAccess(Path source, Path target) throws IOException {
    PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
    PosixFileAttributeView view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
    try {
      view.setGroup(attributes.group());
      view.setPermissions(attributes.permissions());
      view.setOwner(attributes.owner());
    } catch (FileSystemException e) {
      System.err.println(
          "froe: warning: cannot keep the owner, group and mode of "
              + source
              + ": "
              + e.getReason());
    }
  }
}
