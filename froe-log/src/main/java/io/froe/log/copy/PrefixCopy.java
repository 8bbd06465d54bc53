package io.froe.log.copy;

import io.froe.log.LogFileNames;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.ReadableFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a closed file that holds the first {@code length} bytes of an open log file. Those
 * bytes were synced on three replicas, so the name determines the content, and a reader may use
 * either file. A copy gets this name only when it is complete and synced.
 *
 * <p>A copy of length 0 is the writer's statement that the source acknowledged nothing.
 */
public record PrefixCopy(String sourcePath, long length) {
  private static final Pattern PATH = Pattern.compile("(.*\\.log)\\.prefix-([0-9]{1,18})");

  /** Returns the copy at {@code path}; empty for any other file. */
  public static Optional<PrefixCopy> parsePath(String path) {
    Matcher matcher = PATH.matcher(path);
    return matcher.matches()
        ? Optional.of(new PrefixCopy(matcher.group(1), Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  /** Lists the files of a log in order, each replaced by its longest copy if it has one. */
  public static List<String> listReadPaths(LogStore fileStore, String directory)
      throws IOException {
    List<String> sourcePaths = new ArrayList<>();
    Map<String, PrefixCopy> copiesBySource = new HashMap<>();
    for (FileEntry entry : fileStore.listDirectory(directory)) {
      String path = directory + "/" + entry.name();
      if (LogFileNames.parseFileNumber(entry.name()).isPresent()) {
        sourcePaths.add(path);
      }
      parsePath(path)
          .ifPresent(
              copy ->
                  copiesBySource.merge(
                      copy.sourcePath,
                      copy,
                      BinaryOperator.maxBy(Comparator.comparingLong(PrefixCopy::length))));
    }
    return sourcePaths.stream()
        .map(
            path ->
                Optional.ofNullable(copiesBySource.get(path)).map(PrefixCopy::getPath).orElse(path))
        .toList();
  }

  /** Opens the file of a log extent, or its source if it is a copy that is yet to be written. */
  public static ReadableFile openExtentFile(LogStore fileStore, String path) throws IOException {
    try {
      return fileStore.openSelfCheckedFile(path);
    } catch (FileNotFoundException e) {
      PrefixCopy copy = parsePath(path).orElseThrow(() -> e);
      return fileStore.openFilePrefix(copy.sourcePath, copy.length);
    }
  }

  public String getPath() {
    return sourcePath + ".prefix-" + length;
  }
}
