package io.froe.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Comparator.comparing;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.rpc.Code;
import io.froe.cli.command.Report;
import io.froe.client.status.FroeException;
import io.froe.protocol.BackupManifest;
import io.froe.protocol.CopiedFile;
import io.froe.protocol.DataFile;
import io.froe.protocol.FileId;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.version.BackupFormats;
import io.froe.runtime.Failures;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Copies a backup between a cluster's file store and a {@link BackupDirectory}. Blocks. */
final class BackupCopier {

  private static final Pattern FILE_NAME = Pattern.compile("files/[0-9]+/[0-9]+-[0-9a-f]+\\.sst");
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  private final FileStore fileStore;
  private final BackupDirectory directory;
  private final int threadCount;
  private final AtomicLong copiedFileCount = new AtomicLong();
  private final AtomicLong copiedBytes = new AtomicLong();
  private int fileCount;

  BackupCopier(FileStore fileStore, BackupDirectory directory, int threadCount) {
    this.fileStore = fileStore;
    this.directory = directory;
    this.threadCount = threadCount;
  }

  /**
   * Copies the files that the directory lacks, and then the manifest.
   *
   * @param verifiesCopies whether to read the earlier copies, and to replace the damaged ones
   */
  void exportBackup(BackupManifest backup, String backupId, boolean verifiesCopies)
      throws IOException {
    String manifestName = getManifestName(backupId);
    var unused = findManifestOfSameBackup(backup, backupId, verifiesCopies);
    Map<FileId, Callable<CopiedFile>> tasksById = new LinkedHashMap<>();
    for (RangeDescriptor range : backup.getRangesList()) {
      range
          .getFilesList()
          .forEach(
              file -> tasksById.putIfAbsent(file.getId(), () -> exportFile(file, verifiesCopies)));
    }
    // Concurrent exports of one backup must write the same bytes, to match either's checksum file.
    List<CopiedFile> files =
        ImmutableList.sortedCopyOf(comparing(CopiedFile::getName), runTasks(tasksById.values()));
    byte[] bytes =
        backup.toBuilder()
            // A coordinator of the previous release sets none.
            .setFormatVersion(Math.max(backup.getFormatVersion(), BackupFormats.UNFINALIZED))
            .addAllFiles(files)
            .build()
            .toByteArray();
    String claimantId =
        backup.getBackup().getStartMicros() + "-" + backup.getBackup().getEndMicros();
    directory.runWithClaim(
        manifestName,
        claimantId,
        () -> {
          BackupManifest previous = findManifestOfSameBackup(backup, backupId, verifiesCopies);
          // A replacement is not atomic, so a usable manifest stays.
          if (previous == null
              || (!Set.copyOf(previous.getFilesList()).equals(Set.copyOf(files))
                  && (verifiesCopies || !hasAllFiles(previous)))) {
            directory.writeFile(manifestName, target -> target.acceptChunk(bytes, 0, bytes.length));
          }
        });
  }

  /**
   * Returns null if there is no intact manifest, and throws if it is that of another backup. With
   * {@code verifiesCopies}, a damaged one is renamed.
   */
  private @Nullable BackupManifest findManifestOfSameBackup(
      BackupManifest backup, String backupId, boolean verifiesCopies) throws IOException {
    String name = getManifestName(backupId);
    try {
      if (directory.findChecksum(name) != null) {
        BackupManifest previous = readManifest(backupId);
        checkSameBackup(previous, backup, name);
        return previous;
      }
    } catch (IOException e) {
      if (!verifiesCopies) {
        throw new IOException(Failures.describeFailure(e) + "; --verify replaces the manifest", e);
      }
      checkUnverifiedManifest(backup, name);
      directory.renameDamagedFile(name);
      return null;
    }
    checkUnverifiedManifest(backup, name);
    return null;
  }

  /** The damage may be in the checksum file, or the failure of a read transient. */
  private void checkUnverifiedManifest(BackupManifest backup, String name) {
    BackupManifest previous;
    try {
      ByteString.Output bytes = ByteString.newOutput();
      var unused = directory.readFile(name, bytes::write);
      previous = BackupManifest.parseFrom(bytes.toByteString());
    } catch (IOException e) {
      // Missing, or too damaged to name its backup.
      return;
    }
    if (previous.hasBackup()) {
      checkSameBackup(previous, backup, name);
    }
  }

  private void checkSameBackup(BackupManifest previous, BackupManifest backup, String name) {
    // A catalog from an outdated copy completes a backup again, with later data and end_micros.
    checkArgument(
        previous.getBackup().getStartMicros() == backup.getBackup().getStartMicros()
            && previous.getBackup().getEndMicros() == backup.getBackup().getEndMicros(),
        "%s belongs to another backup of that name; use another directory, or remove that file and its checksum file",
        directory.describeFile(name));
  }

  /** An import renumbers the files, so an earlier manifest of the same backup may list others. */
  private boolean hasAllFiles(BackupManifest manifest) throws IOException {
    Map<FileId, Long> lengthsById = new HashMap<>();
    for (RangeDescriptor range : manifest.getRangesList()) {
      range.getFilesList().forEach(file -> lengthsById.put(file.getId(), file.getLength()));
    }
    for (CopiedFile file : manifest.getFilesList()) {
      if (!directory.hasLength(file.getName(), lengthsById.getOrDefault(file.getId(), -1L))
          || !hasChecksum(file)) {
        return false;
      }
    }
    return true;
  }

  /** Reads the file only if its checksum file differs, which may be the damaged one. */
  private boolean hasChecksum(CopiedFile file) throws IOException {
    return file.getSha256().equals(directory.findChecksum(file.getName()))
        || file.getSha256()
            .equals(directory.readFile(file.getName(), (bytes, offset, count) -> {}));
  }

  BackupManifest readManifest(String backupId) throws IOException {
    String name = getManifestName(backupId);
    String checksum = directory.findChecksum(name);
    if (checksum == null) {
      throw new FroeException(
          Code.NOT_FOUND,
          directory.describeFile(name) + " does not exist, or its export did not finish");
    }
    ByteString.Output bytes = ByteString.newOutput();
    readVerified(name, checksum, bytes::write);
    BackupManifest manifest = BackupManifest.parseFrom(bytes.toByteString());
    checkArgument(
        manifest.getFormatVersion() >= 1 && manifest.getFormatVersion() <= BackupFormats.NEWEST,
        "%s has formatVersion=%s, expected 1 to %s",
        directory.describeFile(name),
        manifest.getFormatVersion(),
        BackupFormats.NEWEST);
    return manifest;
  }

  /** Uploads the files that no earlier attempt has, then the manifest. Returns the upload id. */
  String uploadBackup(BackupManifest manifest) throws IOException {
    String uploadId = computeDigest(manifest);
    String uploadDirectory = StorePaths.IMPORT_ROOT + "/" + uploadId;
    Map<FileId, FileId> newIdsByOldId = new HashMap<>();
    List<Callable<FileId>> tasks = new ArrayList<>();
    for (CopiedFile file : manifest.getFilesList()) {
      checkArgument(
          FILE_NAME.matcher(file.getName()).matches(),
          "the manifest has a file name that does not match %s",
          FILE_NAME);
      FileId id = FileId.newBuilder().setNumber(tasks.size() + 1L).build();
      newIdsByOldId.put(file.getId(), id);
      tasks.add(
          () -> {
            if (uploadFile(
                uploadDirectory + "/" + StorePaths.getDataFileName(id.getNumber()),
                target -> readVerified(file.getName(), file.getSha256(), target))) {
              copiedFileCount.incrementAndGet();
            }
            return id;
          });
    }
    BackupManifest.Builder renumbered = manifest.toBuilder().clearFiles();
    for (RangeDescriptor.Builder range : renumbered.getRangesBuilderList()) {
      for (DataFile.Builder file : range.getFilesBuilderList()) {
        FileId id = newIdsByOldId.get(file.getId());
        checkArgument(
            id != null, "the manifest lists no copy of fileNumber=%s", file.getId().getNumber());
        file.setId(id);
      }
    }
    fileStore.createDirectories(uploadDirectory);
    runTasks(tasks);
    byte[] bytes = renumbered.build().toByteArray();
    uploadFile(
        uploadDirectory + "/" + StorePaths.IMPORT_MANIFEST_NAME,
        target -> target.acceptChunk(bytes, 0, bytes.length));
    return uploadId;
  }

  Report createReport(String backupName) {
    return new Report()
        .addField("name", backupName)
        .addField("file_count", fileCount)
        .addField("copied_file_count", copiedFileCount.get())
        .addSizeField("copied", copiedBytes.get());
  }

  private CopiedFile exportFile(DataFile file, boolean verifiesCopy) throws IOException {
    FileId id = file.getId();
    // Other clusters use the same ids, but not with the same creation time and random id.
    String name =
        "files/"
            + id.getIncarnation()
            + "/"
            + id.getNumber()
            + "-"
            + computeDigest(file.toBuilder().clearStartKey().clearEndKey().build())
            + ".sst";
    String checksum = findChecksumOfCopy(name, file.getLength(), verifiesCopy);
    if (checksum == null) {
      try (ReadableFile source =
          fileStore.openFile(StorePaths.getDataFile(id.getIncarnation(), id.getNumber()))) {
        if (source.getLength() != file.getLength()) {
          throw new IOException(
              "the source of "
                  + directory.describeFile(name)
                  + " has length="
                  + source.getLength()
                  + ", expected "
                  + file.getLength());
        }
        checksum = directory.writeFile(name, source::readChunks);
        copiedBytes.addAndGet(file.getLength());
      }
      copiedFileCount.incrementAndGet();
    }
    return CopiedFile.newBuilder().setId(id).setName(name).setSha256(checksum).build();
  }

  /** Returns null if the copy is missing or damaged. HDFS reports damage as an exception. */
  private @Nullable String findChecksumOfCopy(String name, long length, boolean verifiesCopy) {
    try {
      String checksum = directory.findChecksum(name);
      return checksum != null
              && directory.hasLength(name, length)
              && (!verifiesCopy
                  || checksum.equals(directory.readFile(name, (bytes, offset, count) -> {})))
          ? checksum
          : null;
    } catch (IOException e) {
      System.err.println(
          "Replacing " + directory.describeFile(name) + ": " + Failures.describeFailure(e));
      return null;
    }
  }

  /** Returns false if the file is already there. */
  @CanIgnoreReturnValue
  private boolean uploadFile(String path, BackupDirectory.ChunkSource content) throws IOException {
    if (fileStore.exists(path)) {
      return false;
    }
    String temporaryPath = path + ".tmp-" + UUID.randomUUID();
    WritableFile output = fileStore.createDataFile(temporaryPath);
    try {
      content.readChunks(
          (bytes, offset, length) -> {
            output.write(bytes, offset, length);
            copiedBytes.addAndGet(length);
          });
      output.close();
    } catch (IOException e) {
      output.abort();
      throw e;
    }
    fileStore.rename(temporaryPath, path);
    return true;
  }

  private void readVerified(
      String name, String expectedChecksum, ReadableFile.ChunkConsumer consumer)
      throws IOException {
    String checksum = directory.readFile(name, consumer);
    if (!checksum.equals(expectedChecksum)) {
      throw new IOException(
          directory.describeFile(name)
              + " is damaged: it has sha256="
              + checksum
              + ", expected "
              + expectedChecksum);
    }
  }

  /** Returns the results in the order of their completion, or throws at the first failure. */
  @CanIgnoreReturnValue
  private <T> List<T> runTasks(Collection<Callable<T>> tasks) throws IOException {
    fileCount = tasks.size();
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      CompletionService<T> completions = new ExecutorCompletionService<>(executor);
      tasks.forEach(completions::submit);
      List<T> results = new ArrayList<>();
      Stopwatch sinceReport = Stopwatch.createStarted();
      while (results.size() < fileCount) {
        results.add(completions.take().get());
        if (sinceReport.elapsed().compareTo(PROGRESS_INTERVAL) >= 0) {
          sinceReport.reset().start();
          System.err.println(
              results.size()
                  + " of "
                  + fileCount
                  + " files; "
                  + Report.formatSize(copiedBytes.get())
                  + " copied");
        }
      }
      return results;
    } catch (ExecutionException e) {
      throw new IOException(Failures.describeFailure(Failures.unwrapFailure(e)), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the copy was interrupted");
    } finally {
      executor.shutdownNow();
    }
  }

  private static String getManifestName(String backupId) {
    checkArgument(
        backupId.matches("[-_.a-zA-Z0-9]+"),
        "invalid backup %s: expected letters, digits, -, _ and .",
        backupId);
    return "backups/" + backupId + ".manifest";
  }

  private static String computeDigest(MessageLite message) {
    return Hashing.sha256().hashBytes(message.toByteArray()).toString().substring(0, 32);
  }
}
