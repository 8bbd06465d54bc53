package io.froe.hdfs.datanode;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Where a directory is in the mount table. A replaced disk keeps both values.
 *
 * @param internalPath the directory's path from the root of its file system, which differs behind a
 *     bind mount too
 */
record MountLocation(Path mountPoint, Path internalPath) {
  static final Path MOUNT_TABLE = Path.of("/proc/self/mountinfo");

  private static final Pattern ESCAPE_PATTERN = Pattern.compile("\\\\([0-7]{3})");
  private static final int ROOT_FIELD_INDEX = 3;
  private static final int MOUNT_POINT_FIELD_INDEX = 4;

  /** {@code directory} may be missing. Without {@code mountTable}, there is one file system. */
  static MountLocation locateDirectory(Path mountTable, Path directory) throws IOException {
    Path path = resolveLinks(directory.toAbsolutePath());
    MountLocation location = new MountLocation(Path.of("/"), path);
    if (!Files.exists(mountTable)) {
      return location;
    }
    String content = new String(Files.readAllBytes(mountTable), UTF_8);
    for (String line : Splitter.on('\n').omitEmptyStrings().split(content)) {
      List<String> fields = Splitter.on(' ').splitToList(line);
      // Another mount's name may be no valid Path in this process's locale.
      String mountPoint = decodeField(fields.get(MOUNT_POINT_FIELD_INDEX));
      if ((mountPoint.equals("/") || (path + "/").startsWith(mountPoint + "/"))
          && mountPoint.length() >= location.mountPoint.toString().length()) {
        String root = decodeField(fields.get(ROOT_FIELD_INDEX));
        location =
            new MountLocation(
                Path.of(mountPoint),
                Path.of("/", root, path.toString().substring(mountPoint.length())));
      }
    }
    return location;
  }

  /** Reverses {@link #formatLocation}. */
  static Optional<MountLocation> parseLocation(String text) {
    List<String> fields = Splitter.on('\0').splitToList(text);
    return fields.size() == 2
        ? Optional.of(new MountLocation(Path.of(fields.get(0)), Path.of(fields.get(1))))
        : Optional.empty();
  }

  String formatLocation() {
    return mountPoint + "\0" + internalPath;
  }

  /**
   * Returns whether this may be on the file system that contains the mount point of {@code former}.
   * In a container, only {@link #internalPath} shows that the host has not mounted the disk.
   */
  boolean isBeneathMountOf(MountLocation former) {
    return mountPoint.equals(former.mountPoint)
        ? !hasEquivalentInternalPath(former.internalPath)
        : former.mountPoint.startsWith(mountPoint);
  }

  /** One name after the first may differ: a recreated container's volume has a generated one. */
  private boolean hasEquivalentInternalPath(Path other) {
    if (internalPath.getNameCount() != other.getNameCount()) {
      return false;
    }
    int[] differingIndexes =
        IntStream.range(0, other.getNameCount())
            .filter(index -> !internalPath.getName(index).equals(other.getName(index)))
            .toArray();
    return differingIndexes.length == 0
        || (differingIndexes.length == 1 && differingIndexes[0] > 0);
  }

  private static Path resolveLinks(Path path) throws IOException {
    Path parent = path.getParent();
    return parent == null || Files.exists(path)
        ? path.toRealPath()
        : resolveLinks(parent).resolve(path.getFileName());
  }

  private static String decodeField(String field) {
    return ESCAPE_PATTERN
        .matcher(field)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(match.group(1), 8))));
  }
}
