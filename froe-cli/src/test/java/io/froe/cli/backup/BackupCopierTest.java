package io.froe.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.protocol.BackupManifest;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.WritableFile;
import io.froe.simulation.SimulatedHdfs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.commons.io.function.IORunnable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BackupCopierTest {
  private final FileStore store = SimulatedHdfs.createInMemoryStore();
  private final BackupManifest.Builder backup = BackupManifest.newBuilder();
  @TempDir private Path root;
  private BackupDirectory directory;
  private BackupCopier copier;

  @BeforeEach
  void exportFirstBackup() throws IOException {
    store.createDirectories(StorePaths.getDataDirectory(1));
    WritableFile file = store.createDataFile(StorePaths.getDataFile(1, 1));
    file.write(new byte[100], 0, 100);
    file.close();
    backup
        .addRangesBuilder()
        .addFilesBuilder()
        .setLength(100)
        .getIdBuilder()
        .setIncarnation(1)
        .setNumber(1);
    directory = new BackupDirectory(root.toString(), Settings.DEFAULTS);
    copier = new BackupCopier(store, directory, 1);
    copier.exportBackup(backup.build(), "monday", /* verifiesCopies= */ false);
  }

  @AfterEach
  void closeDirectory() throws IOException {
    directory.close();
  }

  @Test
  void repairsAManifestThatHasADamagedChecksum() throws IOException {
    Files.writeString(findFile(".sst.sha256"), "0".repeat(64));
    copier.exportBackup(backup.build(), "tuesday", /* verifiesCopies= */ false);

    verifyRepair("tuesday");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("full")
  void completesConcurrentExportsOfOneBackup(boolean isLocal) throws Exception {
    BackupManifest manifest = backup.build();
    ExecutorService executor = Executors.newCachedThreadPool();
    for (int round = 0; round < 15; round++) {
      String location = root.resolve("round-" + round).toString();
      try (BackupDirectory target =
          isLocal
              ? new BackupDirectory(location, Settings.DEFAULTS)
              : openWithExclusiveRename(location)) {
        Callable<BackupManifest> export =
            () -> {
              BackupCopier exporter = new BackupCopier(store, target, 1);
              exporter.exportBackup(manifest, "monday", /* verifiesCopies= */ false);
              return exporter.readManifest("monday");
            };
        for (Future<BackupManifest> result : executor.invokeAll(Collections.nCopies(4, export))) {
          assertThat(result.get().getFilesCount()).isOne();
        }
      }
    }
    executor.shutdown();
  }

  /** As on HDFS, a rename fails if its target exists. */
  private static BackupDirectory openWithExclusiveRename(String location) throws IOException {
    RawLocalFileSystem fileSystem =
        new RawLocalFileSystem() {
          @Override
          public synchronized boolean rename(
              org.apache.hadoop.fs.Path source, org.apache.hadoop.fs.Path target)
              throws IOException {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
            return !exists(target) && super.rename(source, target);
          }
        };
    fileSystem.initialize(fileSystem.getUri(), new Configuration(/* loadDefaults= */ false));
    return new BackupDirectory(fileSystem, new org.apache.hadoop.fs.Path(location));
  }

  @Test
  void replacesADamagedManifest() throws IOException {
    Files.writeString(findFile(".manifest"), "damage");

    verifyRepair("monday");
  }

  @Test
  void replacesAFileWhoseReadFails() throws IOException {
    Path checksumFile = findFile(".sst.sha256");
    Files.delete(checksumFile);
    // A read of its first page fails with EIO.
    Files.createSymbolicLink(checksumFile, Path.of("/proc/self/mem"));

    verifyRepair("monday");
  }

  @Test
  void replacesTheManifestOfAnImportedBackupOnlyIfItsFilesAreMissing() throws IOException {
    Path originalFile = findFile(".sst");
    BackupManifest originalManifest = copier.readManifest("monday");
    store.rename(StorePaths.getDataDirectory(1), StorePaths.getDataDirectory(2));
    backup.getRangesBuilder(0).getFilesBuilder(0).getIdBuilder().setIncarnation(2);
    copier.exportBackup(backup.build(), "monday", /* verifiesCopies= */ false);
    assertThat(copier.readManifest("monday")).isEqualTo(originalManifest);
    Files.delete(originalFile);

    copier.exportBackup(backup.build(), "monday", /* verifiesCopies= */ false);

    assertThat(root.resolve(copier.readManifest("monday").getFiles(0).getName())).hasSize(100);
  }

  @Test
  void replacesTheManifestOfAFileThatWasCopiedAgainWithOtherContent() throws IOException {
    Files.delete(findFile(".sst"));
    store.delete(StorePaths.getDataFile(1, 1));
    WritableFile file = store.createDataFile(StorePaths.getDataFile(1, 1));
    byte[] content = new byte[100];
    content[0] = 1;
    file.write(content, 0, content.length);
    file.close();

    copier.exportBackup(backup.build(), "monday", /* verifiesCopies= */ false);

    assertThat(Files.readString(findFile(".sst.sha256")))
        .startsWith(copier.readManifest("monday").getFiles(0).getSha256());
  }

  @Test
  void keepsTheManifestIfOnlyAChecksumFileIsDamaged() throws IOException {
    BackupManifest originalManifest = copier.readManifest("monday");
    Files.writeString(findFile(".sst.sha256"), "0".repeat(64));

    copier.exportBackup(backup.build(), "monday", /* verifiesCopies= */ false);

    assertThat(copier.readManifest("monday")).isEqualTo(originalManifest);
  }

  @Test
  void keepsTheManifestOfABackupThatARestoredCatalogCompletedAgain() throws IOException {
    BackupManifest originalManifest = copier.readManifest("monday");
    backup.getRangesBuilder(0).clearFiles();
    backup.getBackupBuilder().setEndMicros(1);

    assertThatThrownBy(
            () -> copier.exportBackup(backup.build(), "monday", /* verifiesCopies= */ true))
        .hasMessageContaining("belongs to another backup of that name");
    assertThat(copier.readManifest("monday")).isEqualTo(originalManifest);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0"})
  void keepsTheManifestOfAnotherBackupIfItsChecksumFileIsDamaged(String digit) throws IOException {
    backup.getBackupBuilder().setStartMicros(1).setEndMicros(2);
    copier.exportBackup(backup.build(), "tuesday", /* verifiesCopies= */ false);
    Path manifestFile = root.resolve("backups/tuesday.manifest");
    byte[] originalBytes = Files.readAllBytes(manifestFile);
    Files.writeString(findFile("tuesday.manifest.sha256"), digit.repeat(64));
    backup.getBackupBuilder().setStartMicros(3).setEndMicros(4);

    assertThatThrownBy(
            () -> copier.exportBackup(backup.build(), "tuesday", /* verifiesCopies= */ true))
        .hasMessageContaining("belongs to another backup of that name");
    assertThat(manifestFile).hasBinaryContent(originalBytes);
  }

  @Test
  void repairsTheChecksumFileOfItsOwnManifest() throws IOException {
    Files.writeString(findFile(".manifest.sha256"), "0".repeat(64));

    verifyRepair("monday");
  }

  @Test
  void keepsTheManifestThatAnotherBackupGotDuringItsCopies() throws IOException {
    BackupManifest.Builder otherBackup = BackupManifest.newBuilder();
    otherBackup.getBackupBuilder().setStartMicros(7);
    Files.delete(findFile(".sst"));
    FileStore interleavingStore =
        Reflection.newProxy(
            FileStore.class,
            (proxy, method, arguments) -> {
              copier.exportBackup(otherBackup.build(), "tuesday", /* verifiesCopies= */ false);
              return method.invoke(store, arguments);
            });

    assertThatThrownBy(
            () ->
                new BackupCopier(interleavingStore, directory, 1)
                    .exportBackup(backup.build(), "tuesday", /* verifiesCopies= */ false))
        .hasMessageContaining("belongs to another backup of that name");
    assertThat(copier.readManifest("tuesday").getBackup()).isEqualTo(otherBackup.getBackup());
  }

  @Test
  void writesNoManifestUnderTheClaimOfAnotherBackup() throws IOException {
    IORunnable export =
        () -> copier.exportBackup(backup.build(), "tuesday", /* verifiesCopies= */ false);
    String name = "backups/tuesday.manifest";

    assertThatThrownBy(() -> directory.runWithClaim(name, "7-0", export))
        .hasMessageContaining("another backup of that name is being exported");
    assertThat(root.resolve(name)).doesNotExist();

    directory.runWithClaim(name, "0-0", export);
    assertThat(copier.readManifest("tuesday").getFilesList()).hasSize(1);
    assertThat(root.resolve("backups")).isDirectoryNotContaining("glob:**claim*");
  }

  @Test
  void writesAVersionThatReleasesRefuse() throws IOException {
    assertThat(copier.readManifest("monday").getFormatVersion()).isEqualTo(3);
  }

  @Test
  void readsTheVersionOfReleases() throws IOException {
    byte[] bytes = backup.setFormatVersion(1).build().toByteArray();
    directory.writeFile(
        "backups/old.manifest", target -> target.acceptChunk(bytes, 0, bytes.length));

    assertThat(copier.readManifest("old")).isEqualTo(backup.build());
  }

  private void verifyRepair(String backupId) throws IOException {
    copier.exportBackup(backup.build(), backupId, /* verifiesCopies= */ true);

    String uploadId = copier.uploadBackup(copier.readManifest(backupId));
    assertThat(store.listDirectory(StorePaths.IMPORT_ROOT + "/" + uploadId))
        .map(FileEntry::name)
        .containsExactly("1.sst", "manifest");
  }

  private Path findFile(String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.filter(file -> file.toString().endsWith(suffix)).findFirst().orElseThrow();
    }
  }
}
