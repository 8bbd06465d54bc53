package io.froe.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.admin.v2.CreateBackupRequest;
import com.google.bigtable.admin.v2.DeleteBackupRequest;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.admin.v2.GetBackupRequest;
import com.google.bigtable.admin.v2.RestoreTableRequest;
import com.google.bigtable.admin.v2.UpdateBackupRequest;
import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.rpc.Code;
import io.froe.cli.admin.AdminClient;
import io.froe.cli.command.ConfirmationOptions;
import io.froe.cli.command.ConnectionOptions;
import io.froe.cli.command.FileStores;
import io.froe.cli.command.OutputOptions;
import io.froe.cli.command.Report;
import io.froe.cli.command.TableName;
import io.froe.cli.data.FamilyOptions;
import io.froe.cli.data.TableConnection;
import io.froe.client.status.FroeException;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.protocol.AdminServiceGrpc.AdminServiceBlockingStub;
import io.froe.protocol.BackupManifest;
import io.froe.protocol.ExportBackupRequest;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.ImportBackupRequest;
import io.froe.protocol.SavedTable;
import io.froe.protocol.SavedTableList;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.TableQuery;
import io.froe.protocol.version.BackupFormats;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.process.Polling;
import io.froe.transport.ApiTimes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code froe backup}. */
@Command(
    name = "backup",
    description = "Create, restore and delete backups, and copy them out of and into a cluster.",
    footer = "  froe backup create telemetry monday")
public final class BackupCommand {
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final String BACKUP_DESCRIPTION =
      "projects/P/instances/I/clusters/C/backups/B, or B alone.";
  private static final String DIRECTORY_DESCRIPTION =
      "A local path, or the URI of a directory on any Hadoop file system.";
  private static final String BACKUP_SEPARATOR = "/backups/";

  /** An existing backup, and its cluster. */
  static final class Target {
    @Parameters(index = "0", paramLabel = "BACKUP", description = BACKUP_DESCRIPTION)
    String name = "";

    @Mixin ConnectionOptions connection = new ConnectionOptions();

    GetBackupRequest createQuery() {
      return GetBackupRequest.newBuilder().setName(name).build();
    }

    SavedTable fetchBackup() throws IOException {
      return callAdmin(connection, stub -> stub.getBackup(createQuery()));
    }
  }

  static final class ExpiryOptions {
    @Option(
        names = "--keep",
        paramLabel = "DURATION",
        defaultValue = "30d",
        description = "Time from now after which the cluster deletes the backup (default: 30d).")
    Duration retention = Duration.ZERO;
  }

  static final class CopyOptions {
    private static final int MAX_THREAD_COUNT = 128;

    interface Copy {
      /** Returns the backup's name in the cluster. */
      String copyBackup(FileStore fileStore, BackupCopier copier) throws IOException;
    }

    @Option(
        names = "--threads",
        paramLabel = "N",
        defaultValue = "16",
        description = "Files to copy at once (default: 16).")
    int threadCount;

    @Mixin OutputOptions output = new OutputOptions();

    void runCopy(ConnectionOptions connection, String location, Copy copy) throws IOException {
      checkArgument(
          threadCount >= 1 && threadCount <= MAX_THREAD_COUNT,
          "--threads is %s, expected 1 to %s",
          threadCount,
          MAX_THREAD_COUNT);
      Settings settings = connection.readSettings();
      try (HdfsFileStore fileStore = FileStores.connectToCluster(settings);
          BackupDirectory directory = new BackupDirectory(location, settings)) {
        BackupCopier copier = new BackupCopier(fileStore, directory, threadCount);
        output.printReport(copier.createReport(copy.copyBackup(fileStore, copier)));
      }
    }
  }

  @Command(
      name = "create",
      description = "Back up every write that a table has acknowledged. No data is copied.",
      footer = "  froe backup create telemetry monday --keep 7d")
  void createBackup(
      @Parameters(index = "0", paramLabel = "TABLE", description = TableName.DESCRIPTION)
          String table,
      @Parameters(index = "1", paramLabel = "BACKUP", description = BACKUP_DESCRIPTION) String name,
      @Mixin ExpiryOptions expiry,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output)
      throws IOException {
    CreateBackupRequest.Builder request = CreateBackupRequest.newBuilder();
    try (TableConnection source = TableConnection.openTable(connection, table)) {
      request
          .getBackupBuilder()
          .setSourceTable(source.getTableName())
          .setExpireTime(ApiTimes.convertToTimestamp(computeExpireMicros(expiry.retention)));
    }
    String fullName = expandName(name, request.getBackup().getSourceTable());
    request
        .setParent(fullName.substring(0, fullName.lastIndexOf(BACKUP_SEPARATOR)))
        .setBackupId(getBackupId(fullName));
    GetBackupRequest query = GetBackupRequest.newBuilder().setName(fullName).build();
    try (AdminClient client =
        AdminClient.create(connection.getEndpoints(), connection.readSettings())) {
      client.callAdmin(stub -> stub.createBackup(request.build()));
      Polling.waitUntil(
          "the flush for backup " + fullName,
          connection.getTimeout(TIMEOUT),
          () -> client.callAdmin(stub -> stub.getBackup(query)).getPendingTableId() == 0);
      output.printReport(describeBackup(client.callAdmin(stub -> stub.getBackup(query))));
    }
  }

  @Command(name = "list", description = "List all backups.", footer = "  froe backup list --json")
  void printBackups(@Mixin ConnectionOptions connection, @Mixin OutputOptions output)
      throws IOException {
    output.printList(
        "backups", listBackups(connection).stream().map(BackupCommand::describeBackup).toList());
  }

  @Command(name = "get", description = "Describe one backup.", footer = "  froe backup get monday")
  void printBackup(@Mixin Target backup, @Mixin OutputOptions output) throws IOException {
    output.printReport(describeBackup(backup.fetchBackup()));
  }

  @Command(
      name = "update",
      description = "Change when a backup expires.",
      footer = "  froe backup update monday --keep 365d")
  void updateBackup(
      @Mixin Target backup,
      @Mixin OutputOptions output,
      @Option(
              names = "--keep",
              paramLabel = "DURATION",
              required = true,
              description = "Time from now after which the cluster deletes the backup.")
          Duration retention)
      throws IOException {
    UpdateBackupRequest.Builder request = UpdateBackupRequest.newBuilder();
    request.getUpdateMaskBuilder().addPaths("expire_time");
    request
        .getBackupBuilder()
        .setName(backup.name)
        .setExpireTime(ApiTimes.convertToTimestamp(computeExpireMicros(retention)));
    output.printReport(
        describeBackup(callAdmin(backup.connection, stub -> stub.updateBackup(request.build()))));
  }

  @Command(
      name = "delete",
      description = "Delete a backup.",
      footer = "  froe backup delete monday")
  void deleteBackup(@Mixin Target backup, @Mixin ConfirmationOptions confirmation)
      throws IOException {
    SavedTable saved = backup.fetchBackup();
    confirmation.confirmRemoval(
        "This deletes "
            + saved.getBackupName()
            + ", with "
            + Report.formatSize(saved.getSizeBytes())
            + " of "
            + saved.getTable().getName()
            + ", permanently.");
    callAdmin(
        backup.connection,
        stub ->
            stub.deleteBackup(
                DeleteBackupRequest.newBuilder().setName(saved.getBackupName()).build()));
    System.out.println("Deleted " + saved.getBackupName());
  }

  @Command(
      name = "restore",
      description =
          "Create a table from a backup. It has the version limits but no max-age, so it keeps the cells that have expired since.",
      footer = "  froe backup restore monday telemetry-monday")
  void restoreTable(
      @Mixin Target backup,
      @Parameters(index = "1", paramLabel = "TABLE", description = TableName.DESCRIPTION)
          String table,
      @Option(
              names = "--keep-max-age",
              description =
                  "Keep the max-age rules too, which remove the cells that have expired since.")
          boolean keepsMaxAge)
      throws IOException {
    SavedTable saved = backup.fetchBackup();
    TableName name = TableName.parseName(table, getInstance(saved.getTable().getName()));
    RestoreTableRequest request =
        RestoreTableRequest.newBuilder()
            .setParent(name.parent())
            .setTableId(name.tableId())
            .setBackup(saved.getBackupName())
            .build();
    TableDescriptor restored =
        callAdmin(
                backup.connection,
                stub ->
                    keepsMaxAge ? stub.restoreTableWithMaxAge(request) : stub.restoreTable(request))
            .getTable();
    System.out.println("Restored " + restored.getName());
    for (int index = 0; index < restored.getFamiliesCount(); index++) {
      FamilyDescriptor family = restored.getFamilies(index);
      GcRule savedRule = saved.getTable().getFamilies(index).getGcRule();
      if (!family.getGcRule().equals(savedRule)) {
        System.err.printf(
            "Family %s now %s. Its rule was %s; `froe family update` sets one.%n",
            family.getName(),
            family.hasGcRule()
                ? "removes only " + FamilyOptions.formatGcRule(family.getGcRule())
                : "keeps all cells",
            FamilyOptions.formatGcRule(savedRule));
      }
    }
  }

  @Command(
      name = "export",
      description =
          "Copy a backup to a directory, except for the files that it already has. Needs a server's --config.",
      footer =
          "  froe backup export monday hdfs://archive:8020/froe --config /etc/froe/server-0.properties")
  void exportBackup(
      @Mixin Target backup,
      @Parameters(index = "1", paramLabel = "DIRECTORY", description = DIRECTORY_DESCRIPTION)
          String location,
      @Option(
              names = "--verify",
              description = "Read the files that it already has, and replace the damaged ones.")
          boolean verifiesCopies,
      @Mixin CopyOptions options)
      throws IOException {
    options.runCopy(
        backup.connection,
        location,
        (fileStore, copier) -> {
          BackupManifest manifest =
              queryClusterOfStore(
                  backup.connection,
                  fileStore,
                  stub ->
                      stub.exportBackup(
                          ExportBackupRequest.newBuilder()
                              .setName(backup.name)
                              .setSupportedVersions(ProtocolVersion.SUPPORTED)
                              .build()));
          copier.exportBackup(manifest, getBackupId(backup.name), verifiesCopies);
          return manifest.getBackup().getBackupName();
        });
  }

  @Command(
      name = "import",
      description =
          "Copy an exported backup into this cluster, from where `backup restore` restores it. Needs a server's --config.",
      footer =
          "  froe backup import monday hdfs://archive:8020/froe --config /etc/froe/server-0.properties")
  void importBackup(
      @Mixin Target backup,
      @Parameters(index = "1", paramLabel = "DIRECTORY", description = DIRECTORY_DESCRIPTION)
          String location,
      @Mixin ExpiryOptions expiry,
      @Mixin CopyOptions options)
      throws IOException {
    options.runCopy(
        backup.connection,
        location,
        (fileStore, copier) -> {
          BackupManifest manifest = copier.readManifest(getBackupId(backup.name));
          String name =
              backup.name.contains("/") ? backup.name : manifest.getBackup().getBackupName();
          SavedTableList savedTables =
              queryClusterOfStore(
                  backup.connection,
                  fileStore,
                  stub -> stub.listSavedTables(TableQuery.getDefaultInstance()));
          if (savedTables.getTablesList().stream()
              .anyMatch(saved -> saved.getBackupName().equals(name))) {
            throw new FroeException(Code.ALREADY_EXISTS, "backup " + name + " exists");
          }
          // Precedes the upload. A coordinator of the previous release would not check it.
          ClusterVersion version = new ClusterVersion();
          version.acceptNumber(savedTables.getClusterVersion());
          BackupFormats.checkImport(version, manifest);
          ImportBackupRequest.Builder request =
              ImportBackupRequest.newBuilder()
                  .setUploadId(copier.uploadBackup(manifest))
                  .setBackupName(name)
                  .setExpireMicros(computeExpireMicros(expiry.retention));
          return callAdmin(backup.connection, stub -> stub.importBackup(request.build()))
              .getBackupName();
        });
  }

  @CanIgnoreReturnValue
  private static <T> T callAdmin(
      ConnectionOptions connection, Function<AdminServiceBlockingStub, T> call) throws IOException {
    return AdminClient.callOnce(connection, TIMEOUT, call);
  }

  private static <T> T queryClusterOfStore(
      ConnectionOptions connection, FileStore fileStore, Function<AdminServiceBlockingStub, T> call)
      throws IOException {
    try (AdminClient client =
        AdminClient.create(connection.getEndpoints(), connection.readSettings())) {
      return client.queryClusterOfStore(fileStore, connection.getTimeout(TIMEOUT), call);
    }
  }

  private static List<SavedTable> listBackups(ConnectionOptions connection) throws IOException {
    return callAdmin(connection, stub -> stub.listSavedTables(TableQuery.getDefaultInstance()))
        .getTablesList()
        .stream()
        .filter(saved -> !saved.getBackupName().isEmpty())
        .toList();
  }

  private static long computeExpireMicros(Duration retention) {
    return LongMath.saturatedAdd(
        System.currentTimeMillis() * 1000, TimeUnit.MICROSECONDS.convert(retention));
  }

  /** Puts a short name into the cluster "froe" of the table's instance. */
  private static String expandName(String name, String tableName) {
    checkArgument(
        name.matches("(.+" + BACKUP_SEPARATOR + ")?[^/]+"),
        "invalid backup %s: expected %s",
        name,
        BACKUP_DESCRIPTION);
    return name.contains("/")
        ? name
        : getInstance(tableName) + "/clusters/froe" + BACKUP_SEPARATOR + name;
  }

  private static String getInstance(String tableName) {
    return TableName.parseName(tableName, TableName.DEFAULT_PARENT).parent();
  }

  private static String getBackupId(String name) {
    return name.substring(name.lastIndexOf('/') + 1);
  }

  private static Report describeBackup(SavedTable backup) {
    return new Report()
        .addField("name", backup.getBackupName())
        .addField("source_table", backup.getTable().getName())
        .addField("state", backup.getPendingTableId() == 0 ? "READY" : "CREATING")
        .addTimeField("start_time", backup.getStartMicros())
        .addTimeField("expire_time", backup.getExpireMicros())
        .addSizeField("size", backup.getSizeBytes());
  }
}
