package io.froe.coordinator.admin;

import static io.froe.coordinator.catalog.RequestErrors.checkRequest;
import static io.froe.coordinator.catalog.RequestErrors.createError;

import com.google.bigtable.admin.v2.CreateBackupRequest;
import com.google.bigtable.admin.v2.DeleteBackupRequest;
import com.google.bigtable.admin.v2.GetBackupRequest;
import com.google.bigtable.admin.v2.UpdateBackupRequest;
import io.froe.coordinator.catalog.BackupDecisions;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogMessages;
import io.froe.coordinator.gc.GcSettings;
import io.froe.coordinator.session.ClusterTime;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.BackupManifest;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.DataFile;
import io.froe.protocol.ExportBackupRequest;
import io.froe.protocol.ImportBackupRequest;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SavedTable;
import io.froe.protocol.SavedTableList;
import io.froe.protocol.version.BackupFormats;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.StorePaths;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;

/**
 * Answers the calls about backups. Confined to the event loop, except for {@link #importBackup}.
 */
public final class BackupAdmin {
  private static final Duration CREATION_WAIT_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_MANIFEST_BYTES = 200 << 20;
  private static final Pattern UPLOAD_ID = Pattern.compile("[0-9a-f]{1,64}");

  private final Environment environment;
  private final FileStore fileStore;
  private final CatalogLog log;
  private final Catalog catalog;
  private final TableSaver saver;
  private final ClusterTime time;
  private final Executor executor;
  private final long maxEntryCount;

  public BackupAdmin(
      Environment environment,
      Settings settings,
      FileStore fileStore,
      CatalogLog log,
      TableSaver saver,
      ClusterTime time,
      Executor executor) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.log = log;
    this.saver = saver;
    this.time = time;
    this.executor = executor;
    catalog = log.getCatalog();
    maxEntryCount = settings.get(GcSettings.MAX_BACKUP_ENTRIES);
  }

  CompletableFuture<SavedTable> createBackup(CreateBackupRequest request) {
    SavedTable backup =
        BackupDecisions.decideCreation(
            catalog, request, time.requireNonDecreasingMicros(), maxEntryCount);
    long lagMicros = backup.getStartMicros() - time.getRetentionMicros();
    log.appendRecord(
        CatalogRecord.newBuilder()
            .setSaveStarted(backup.toBuilder().setRetentionLagMicros(Math.max(0, lagMicros))));
    return saver
        .awaitSave(backup.getTable().getId(), CREATION_WAIT_TIMEOUT)
        .thenApply(unused -> BackupDecisions.resolveBackup(catalog, backup.getBackupName()));
  }

  SavedTable updateBackup(UpdateBackupRequest request) {
    SavedTable backup =
        BackupDecisions.decideUpdate(catalog, request, time.requireNonDecreasingMicros());
    log.appendRecord(CatalogRecord.newBuilder().setSavedTableChanged(backup));
    return backup;
  }

  SavedTable deleteBackup(DeleteBackupRequest request) {
    SavedTable backup = BackupDecisions.resolveBackup(catalog, request.getName());
    saver.removeSavedTable(backup);
    return backup;
  }

  CompletableFuture<SavedTable> getBackup(GetBackupRequest request) {
    log.appendBarrier();
    return awaitMirroredBackups(BackupDecisions.resolveBackup(catalog, request.getName()));
  }

  CompletableFuture<SavedTableList> listSavedTables() {
    log.appendBarrier();
    return awaitMirroredBackups(
        SavedTableList.newBuilder()
            .setClusterVersion(environment.getClusterVersion().getNumber())
            .addAllTables(catalog.getSavedTables().getTables())
            .build());
  }

  /** A restored catalog that lacked a backup's completion would take it again, of later data. */
  private <T> CompletableFuture<T> awaitMirroredBackups(T response) {
    if (log.hasMirroredAllBackups()) {
      return CompletableFuture.completedFuture(response);
    }
    checkRequest(
        !log.isMirrorStalled(),
        Status.UNAVAILABLE,
        "the state of the backups is unconfirmed, because the catalog's mirror cannot be written");
    return log.awaitMirror().thenApply(unused -> response);
  }

  CompletableFuture<BackupManifest> exportBackup(ExportBackupRequest request) {
    ClusterVersion version = environment.getClusterVersion();
    ProtocolVersion.findMismatch(
            "this bin/froe",
            ProtocolVersion.resolveInterval(request.getSupportedVersions()),
            version.getNumber())
        .ifPresent(
            mismatch -> {
              throw createError(Status.FAILED_PRECONDITION, "%s", mismatch);
            });
    log.appendBarrier();
    SavedTable backup = BackupDecisions.resolveCompleteBackup(catalog, request.getName());
    return awaitMirroredBackups(
        BackupManifest.newBuilder()
            .setBackup(backup)
            .setFormatVersion(BackupFormats.getExportFormat(version))
            .addAllRanges(catalog.getSavedTables().listRanges(backup.getTable().getId()))
            .build());
  }

  /**
   * Makes the uploaded directory the data directory of a new incarnation, which never registers. If
   * the import fails after that, its files become garbage like those of any such incarnation.
   */
  CompletableFuture<SavedTable> importBackup(ImportBackupRequest request) {
    return Environment.submitTask(
            executor,
            () -> {
              try {
                return adoptUpload(request);
              } catch (IOException e) {
                throw createError(
                    Status.FAILED_PRECONDITION,
                    "cannot adopt the uploaded files; unless the backup exists, repeat the import: %s",
                    e);
              }
            })
        .thenCompose(
            backup -> log.submitOperation(() -> log.awaitMirror().thenApply(unused -> backup)));
  }

  /** Blocks. */
  private SavedTable adoptUpload(ImportBackupRequest request) throws IOException {
    checkRequest(
        UPLOAD_ID.matcher(request.getUploadId()).matches(),
        Status.INVALID_ARGUMENT,
        "upload_id does not match %s",
        UPLOAD_ID);
    String directory = StorePaths.IMPORT_ROOT + "/" + request.getUploadId();
    BackupManifest.Builder named = readManifest(directory).toBuilder();
    named
        .getBackupBuilder()
        .setBackupName(request.getBackupName())
        .setExpireMicros(request.getExpireMicros());
    BackupManifest manifest = named.build();
    BackupFormats.checkImport(environment.getClusterVersion(), manifest);
    CatalogMessages.checkKnownFields(manifest);
    checkFiles(directory, manifest);
    long incarnation = environment.await(log.submitRequest(() -> startImport(manifest)));
    try {
      fileStore.rename(directory, StorePaths.getDataDirectory(incarnation));
      return environment.await(log.submitRequest(() -> finishImport(manifest, incarnation)));
    } finally {
      log.getLoop()
          .execute(
              () -> {
                if (catalog.getAllocatedIncarnations().contains(incarnation)) {
                  log.appendRecord(CatalogRecord.newBuilder().setIncarnationExpired(incarnation));
                }
              });
    }
  }

  private BackupManifest readManifest(String directory) throws IOException {
    String path = directory + "/" + StorePaths.IMPORT_MANIFEST_NAME;
    try (ReadableFile file = fileStore.openFile(path)) {
      checkRequest(
          file.getLength() <= MAX_MANIFEST_BYTES,
          Status.INVALID_ARGUMENT,
          "file=%s has length=%s, but the limit is %s",
          path,
          file.getLength(),
          MAX_MANIFEST_BYTES);
      byte[] bytes = new byte[(int) file.getLength()];
      file.readFully(0, bytes, 0, bytes.length);
      return BackupManifest.parseFrom(bytes);
    }
  }

  private void checkFiles(String directory, BackupManifest manifest) throws IOException {
    Map<Long, Long> lengthsByNumber = new HashMap<>();
    for (FileEntry entry : fileStore.listDirectory(directory)) {
      StorePaths.parseDataFileNumber(entry.name())
          .ifPresent(number -> lengthsByNumber.put(number, entry.length()));
    }
    for (RangeDescriptor range : manifest.getRangesList()) {
      for (DataFile file : range.getFilesList()) {
        long number = file.getId().getNumber();
        checkRequest(
            Objects.equals(lengthsByNumber.get(number), file.getLength()),
            Status.FAILED_PRECONDITION,
            "directory=%s has no file with number=%s and length=%s",
            directory,
            number,
            file.getLength());
      }
    }
  }

  private long startImport(BackupManifest manifest) {
    checkRequest(
        !log.isMirrorStalled(),
        Status.UNAVAILABLE,
        "nothing was imported, because the catalog's mirror cannot be written");
    long incarnation = catalog.getNextIncarnation();
    BackupDecisions.decideImport(
        catalog, manifest, incarnation, time.requireNonDecreasingMicros(), maxEntryCount);
    log.appendRecord(CatalogRecord.newBuilder().setIncarnationAllocated(incarnation));
    return incarnation;
  }

  private SavedTable finishImport(BackupManifest manifest, long incarnation) {
    checkRequest(
        catalog.getAllocatedIncarnations().contains(incarnation),
        Status.ABORTED,
        "incarnation=%s of the import has expired",
        incarnation);
    BackupManifest imported =
        BackupDecisions.decideImport(
            catalog, manifest, incarnation, time.requireNonDecreasingMicros(), maxEntryCount);
    log.appendRecord(CatalogRecord.newBuilder().setBackupImported(imported));
    return catalog.getSavedTables().getTable(imported.getBackup().getTable().getId());
  }
}
