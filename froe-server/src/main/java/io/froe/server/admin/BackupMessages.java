package io.froe.server.admin;

import static java.util.Objects.requireNonNull;

import com.google.bigtable.admin.v2.Backup;
import com.google.bigtable.admin.v2.ListBackupsRequest;
import com.google.bigtable.admin.v2.ListBackupsResponse;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.froe.protocol.SavedTable;
import io.froe.transport.ApiTimes;
import io.grpc.Status;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Converts the coordinator's backups to the messages of the Bigtable API. */
final class BackupMessages {
  private record SortKey(long startMicros, long id) {
    static final Comparator<SortKey> NEWEST_FIRST =
        Comparator.comparingLong(SortKey::startMicros).thenComparingLong(SortKey::id).reversed();

    SortKey(SavedTable backup) {
      this(backup.getStartMicros(), backup.getTable().getId());
    }

    static @Nullable SortKey parseToken(String token) {
      List<Long> fields = Splitter.on(':').splitToStream(token).map(Longs::tryParse).toList();
      return fields.size() == 2 && !fields.contains(null)
          ? new SortKey(fields.get(0), fields.get(1))
          : null;
    }

    String formatToken() {
      return startMicros + ":" + id;
    }
  }

  private BackupMessages() {}

  static Backup convertBackup(SavedTable saved) {
    Backup.Builder backup =
        Backup.newBuilder()
            .setName(saved.getBackupName())
            .setSourceTable(saved.getTable().getName())
            .setStartTime(ApiTimes.convertToTimestamp(saved.getStartMicros()))
            .setExpireTime(ApiTimes.convertToTimestamp(saved.getExpireMicros()))
            .setBackupType(Backup.BackupType.STANDARD);
    if (saved.getPendingTableId() != 0) {
      return backup.setState(Backup.State.CREATING).build();
    }
    return backup
        .setState(Backup.State.READY)
        .setEndTime(ApiTimes.convertToTimestamp(saved.getEndMicros()))
        .setSizeBytes(saved.getSizeBytes())
        .build();
  }

  /** Lists the newest first. A page token is the sort key of the previous page's last backup. */
  static ListBackupsResponse createPage(ListBackupsRequest request, List<SavedTable> savedTables) {
    Predicate<Backup> filter = BackupFilterParser.parseFilter(request.getFilter());
    if (!List.of("", "start_time desc").contains(request.getOrderBy())) {
      throw Status.UNIMPLEMENTED
          .withDescription("ListBackups supports no order_by but 'start_time desc'")
          .asRuntimeException();
    }
    SortKey lastKey =
        request.getPageToken().isEmpty()
            ? new SortKey(Long.MAX_VALUE, Long.MAX_VALUE)
            : SortKey.parseToken(request.getPageToken());
    if (lastKey == null || request.getPageSize() < 0) {
      throw Status.INVALID_ARGUMENT
          .withDescription("page_token is not from ListBackups, or page_size is negative")
          .asRuntimeException();
    }
    String parent = request.getParent();
    String prefix =
        parent.endsWith("/clusters/-")
            ? parent.substring(0, parent.length() - 1)
            : parent + "/backups/";
    List<SavedTable> remaining =
        savedTables.stream()
            .sorted(Comparator.comparing(SortKey::new, SortKey.NEWEST_FIRST))
            .filter(
                saved ->
                    saved.getBackupName().startsWith(prefix)
                        && SortKey.NEWEST_FIRST.compare(new SortKey(saved), lastKey) > 0)
            .filter(saved -> filter.test(convertBackup(saved)))
            .toList();
    ListBackupsResponse.Builder page = ListBackupsResponse.newBuilder();
    if (request.getPageSize() > 0 && request.getPageSize() < remaining.size()) {
      remaining = remaining.subList(0, request.getPageSize());
      page.setNextPageToken(
          new SortKey(requireNonNull(Iterables.getLast(remaining))).formatToken());
    }
    remaining.forEach(saved -> page.addBackups(convertBackup(saved)));
    return page.build();
  }
}
