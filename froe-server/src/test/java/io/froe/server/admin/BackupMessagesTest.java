package io.froe.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.ListBackupsRequest;
import com.google.bigtable.admin.v2.ListBackupsResponse;
import io.froe.protocol.SavedTable;
import io.froe.protocol.TableDescriptor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BackupMessagesTest {
  @Test
  void listsAnImportedBackupByItsStartTimeOnEveryPage() {
    List<SavedTable> backups =
        List.of(
            createBackup(1, "tuesday", 20),
            createBackup(2, "friday", 50),
            createBackup(3, "monday", 10));
    ListBackupsRequest.Builder request =
        ListBackupsRequest.newBuilder().setParent("c").setPageSize(1);
    List<String> names = new ArrayList<>();

    do {
      ListBackupsResponse page = BackupMessages.createPage(request.build(), backups);
      page.getBackupsList().forEach(backup -> names.add(backup.getName()));
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());

    assertThat(names).containsExactly("c/backups/friday", "c/backups/tuesday", "c/backups/monday");
  }

  private static SavedTable createBackup(long id, String name, long startMicros) {
    return SavedTable.newBuilder()
        .setTable(TableDescriptor.newBuilder().setId(id))
        .setBackupName("c/backups/" + name)
        .setStartMicros(startMicros)
        .build();
  }
}
