package io.froe.cli.replication;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.rpc.Code;
import io.froe.client.status.FroeException;
import io.froe.protocol.Replication;
import io.froe.protocol.RowChange;
import io.froe.protocol.replication.ReplicationStates;
import java.io.IOException;
import java.util.regex.Pattern;

/** Reads the table in which a former primary has kept the writes that its replica never got. */
public final class UnreplicatedWrites {
  /** Receives the changes in key order, and those of one row in their original order. */
  public interface ChangeConsumer {
    void acceptChange(RowChange change) throws IOException;
  }

  private static final Pattern TABLE_NAME = Pattern.compile(".+-unreplicated-[-0-9]+");

  private UnreplicatedWrites() {}

  /**
   * Returns the number of changes. Their table exists only if there is one. {@code table} may also
   * be that table itself.
   *
   * @throws FroeException after the last change: with FAILED_PRECONDITION if the site is still
   *     saving changes, and with DATA_LOSS if it could save only the cells of some
   */
  @CanIgnoreReturnValue
  public static long readChanges(ReplicatedTable table, ChangeConsumer consumer)
      throws IOException {
    Replication replication;
    try {
      replication = table.fetchListedStatus().getTable().getReplication();
    } catch (FroeException e) {
      if (e.getCode() != Code.FAILED_PRECONDITION || !TABLE_NAME.matcher(table.name()).matches()) {
        throw e;
      }
      // After a stop, no table refers to the saved writes.
      String fullName =
          table.client().getRoutingTable().getTables().stream()
              .map(routes -> routes.getTable().getName())
              .filter(name -> name.equals(table.name()) || name.endsWith("/tables/" + table.name()))
              .findFirst()
              .orElseThrow(() -> e);
      replication = Replication.newBuilder().setUnreplicatedTable(fullName).build();
    }
    if (ReplicationStates.hasFamilyConflict(replication)) {
      throw new FroeException(
          Code.FAILED_PRECONDITION,
          "this former primary has saved no unreplicated writes, because its family IDs conflict with those of its successor. Its table still has them: run `froe replication stop`, and then `froe export`");
    }
    String tableName = replication.getUnreplicatedTable();
    if (tableName.isEmpty() && ReplicationStates.isPrimary(replication)) {
      throw new FroeException(
          Code.FAILED_PRECONDITION,
          "this site has the primary; pass the former primary with --endpoint, once it is a replica");
    }
    boolean isRejoining = ReplicationStates.isRejoining(replication);
    UnreplicatedTableReader reader =
        new UnreplicatedTableReader(
            table,
            tableName,
            /* isIncomplete= */ isRejoining || replication.getGeneration() == 0,
            consumer);
    if (!tableName.isEmpty() && hasTable(table, tableName)) {
      reader.readTable();
    }
    if (isRejoining) {
      throw new FroeException(
          Code.FAILED_PRECONDITION,
          "the %d exported changes may be incomplete, because this site is still collecting its unreplicated writes; wait until its state is STREAMING. If the other site was lost before this export, the table still has any others: run `froe replication stop`"
              .formatted(reader.getChangeCount()));
    }
    if (reader.getGap() != null) {
      throw new FroeException(
          Code.DATA_LOSS,
          "the %d exported changes are incomplete, because unreplicated %s. In their place, the changes with commit time 0 set each cell that only this site had. Deletions and overwritten values are missing"
              .formatted(reader.getChangeCount(), reader.getGap()));
    }
    return reader.getChangeCount();
  }

  private static boolean hasTable(ReplicatedTable site, String tableName) throws IOException {
    try {
      site.environment().await(site.client().getTable(tableName));
      return true;
    } catch (FroeException e) {
      if (e.getCode() == Code.NOT_FOUND) {
        return false;
      }
      throw e;
    }
  }
}
