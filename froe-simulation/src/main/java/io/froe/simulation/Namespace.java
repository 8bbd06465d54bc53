package io.froe.simulation;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.runtime.filestore.FileEntry;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** The directory tree of the simulated NameNode. Each operation is atomic and durable. */
final class Namespace {
  final NavigableMap<String, StoredFile> filesByPath =
      new TreeMap<>(Map.of("/", new StoredFile(true)));

  void createDirectories(String path) throws IOException {
    StoredFile existing = filesByPath.get(path);
    if (existing == null) {
      createDirectories(getParent(path));
      filesByPath.put(path, new StoredFile(true));
    } else if (!existing.isDirectory) {
      throw new FileAlreadyExistsException(path);
    }
  }

  StoredFile createFile(String path) throws IOException {
    checkCreatable(path);
    StoredFile file = new StoredFile(false);
    putFile(path, file);
    return file;
  }

  StoredFile getFile(String path) throws IOException {
    StoredFile file = filesByPath.get(path);
    if (file == null || file.isDirectory) {
      throw new FileNotFoundException("file=" + path + " does not exist");
    }
    return file;
  }

  List<FileEntry> listDirectory(String path) throws IOException {
    checkDirectory(path);
    int prefixLength = getChildPrefix(path).length();
    List<FileEntry> entries = new ArrayList<>();
    getDescendants(path)
        .forEach(
            (childPath, file) -> {
              if (childPath.indexOf('/', prefixLength) < 0) {
                String name = childPath.substring(prefixLength);
                entries.add(new FileEntry(name, file.isDirectory, file.reportedLength));
              }
            });
    return entries;
  }

  Set<String> listClosedFiles(String path) throws IOException {
    Set<String> names = new TreeSet<>();
    for (FileEntry entry : listDirectory(path)) {
      if (!entry.isDirectory() && getFile(getChildPrefix(path) + entry.name()).isClosed) {
        names.add(entry.name());
      }
    }
    return names;
  }

  void rename(String source, String destination) throws IOException {
    if (!filesByPath.containsKey(source)) {
      throw new FileNotFoundException("source=" + source + " does not exist");
    }
    checkCreatable(destination);
    checkArgument(!destination.startsWith(source + "/"), "%s is under %s", destination, source);
    removeTree(source)
        .forEach((path, file) -> putFile(destination + path.substring(source.length()), file));
  }

  void delete(String path) {
    removeTree(path).values().forEach(file -> file.isDeleted = true);
  }

  private void putFile(String path, StoredFile file) {
    file.path = path;
    filesByPath.put(path, file);
  }

  private SortedMap<String, StoredFile> removeTree(String path) {
    SortedMap<String, StoredFile> descendants = getDescendants(path);
    SortedMap<String, StoredFile> removed = new TreeMap<>(descendants);
    descendants.clear();
    StoredFile root = filesByPath.remove(path);
    if (root != null) {
      removed.put(path, root);
    }
    return removed;
  }

  private SortedMap<String, StoredFile> getDescendants(String path) {
    String prefix = getChildPrefix(path);
    return filesByPath.subMap(prefix, false, prefix + Character.MAX_VALUE, false);
  }

  private void checkCreatable(String path) throws IOException {
    if (filesByPath.containsKey(path)) {
      throw new FileAlreadyExistsException(path);
    }
    checkDirectory(getParent(path));
  }

  private void checkDirectory(String path) throws IOException {
    StoredFile directory = filesByPath.get(path);
    if (directory == null || !directory.isDirectory) {
      throw new FileNotFoundException("directory=" + path + " does not exist");
    }
  }

  private static String getChildPrefix(String path) {
    return path.equals("/") ? path : path + "/";
  }

  private static String getParent(String path) {
    checkArgument(
        path.startsWith("/") && !path.endsWith("/"), "path=%s is not absolute and normal", path);
    return path.substring(0, Math.max(1, path.lastIndexOf('/')));
  }
}
