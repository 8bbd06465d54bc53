package io.froe.coordinator.catalog;

import io.froe.protocol.TableDeletion;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** When the most recently deleted table names were deleted. Confined to the catalog's thread. */
final class TableDeletions {
  private static final int MAX_NAME_COUNT = 256;
  private static final String FORGOTTEN_NAMES = "";

  /** Oldest first. */
  private final Map<String, TableDeletion> deletionsByName = new LinkedHashMap<>();

  private TableDeletion forgottenDeletion = TableDeletion.getDefaultInstance();

  void addDeletion(TableDeletion deletion) {
    if (deletion.getTableName().equals(FORGOTTEN_NAMES)) {
      forgottenDeletion = deletion;
      return;
    }
    deletionsByName.remove(deletion.getTableName());
    deletionsByName.put(deletion.getTableName(), deletion);
    if (deletionsByName.size() > MAX_NAME_COUNT) {
      Iterator<TableDeletion> oldest = deletionsByName.values().iterator();
      forgottenDeletion = oldest.next().toBuilder().setTableName(FORGOTTEN_NAMES).build();
      oldest.remove();
    }
  }

  /** Returns a time after which no table of {@code name} was deleted, or 0. */
  long findDeletionMicros(String name) {
    return deletionsByName.getOrDefault(name, forgottenDeletion).getTimeMicros();
  }

  /** Returns the deletions from which {@link #addDeletion} rebuilds this state. */
  List<TableDeletion> listDeletions() {
    return Stream.concat(Stream.of(forgottenDeletion), deletionsByName.values().stream())
        .filter(deletion -> deletion.getTimeMicros() != 0)
        .toList();
  }
}
