package io.froe.storage.wal.copy;

import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Optional;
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

  /** Opens the file of a log extent, or its source if it is a copy that is yet to be written. */
  public static ReadableFile openExtentFile(FileStore fileStore, String path) throws IOException {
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
