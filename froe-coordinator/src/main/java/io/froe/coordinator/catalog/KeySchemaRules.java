package io.froe.coordinator.catalog;

import static io.froe.coordinator.catalog.RequestErrors.checkRequest;
import static io.froe.coordinator.catalog.RequestErrors.createError;
import static io.grpc.Status.INVALID_ARGUMENT;

import com.google.bigtable.admin.v2.Table;
import com.google.bigtable.admin.v2.UpdateTableRequest;
import com.google.common.collect.Lists;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.keys.KeyField;
import io.froe.protocol.keys.RowKeySchema;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Validates the row key schema of a table, and its changes. */
final class KeySchemaRules {
  private KeySchemaRules() {}

  static TableDescriptor.Builder copySchema(Table source, TableDescriptor.Builder target) {
    return source.hasRowKeySchema()
        ? target.setRowKeySchema(source.getRowKeySchema())
        : target.clearRowKeySchema();
  }

  static void updateSchema(UpdateTableRequest request, TableDescriptor.Builder table) {
    checkRequest(
        !table.hasRowKeySchema()
            || (request.getTable().hasRowKeySchema()
                ? request.getTable().getRowKeySchema().equals(table.getRowKeySchema())
                : request.getIgnoreWarnings()),
        INVALID_ARGUMENT,
        "table=%s has a row_key_schema, which can only be removed, with ignore_warnings",
        table.getName());
    checkSchema(
        copySchema(request.getTable(), table).build(),
        Lists.transform(table.getFamiliesList(), FamilyDescriptor::getName));
  }

  static void checkSchema(TableDescriptor table, Collection<String> familyNames) {
    if (!table.hasRowKeySchema()) {
      return;
    }
    Set<String> columnNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    columnNames.addAll(List.of("_key", "_timestamp"));
    columnNames.addAll(familyNames);
    try {
      for (KeyField field : new RowKeySchema(table.getRowKeySchema()).getFields()) {
        checkRequest(
            columnNames.add(field.name()),
            INVALID_ARGUMENT,
            "field=%s of row_key_schema has the name of a family or of another column",
            field.name());
      }
    } catch (IllegalArgumentException e) {
      throw createError(
          INVALID_ARGUMENT,
          "row_key_schema is invalid: %s",
          TableDecisions.shortenName(String.valueOf(e.getMessage())));
    }
  }
}
