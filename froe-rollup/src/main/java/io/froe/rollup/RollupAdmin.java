package io.froe.rollup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.UpdateTableRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.bigtable.v2.RowFilter;
import com.google.common.collect.ImmutableSet;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.ChangeReader;
import io.froe.client.FroeClient;
import io.froe.client.QueryResult;
import io.froe.client.change.ChangeQuery;
import io.froe.client.change.ReaderPositions;
import io.froe.client.routing.TableRoutes;
import io.froe.client.status.FroeException;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.IntervalPosition;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.Rollup;
import io.froe.protocol.TableChange;
import io.froe.protocol.TableCreation;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.rollup.RollupKeys;
import io.froe.protocol.rollup.RollupTables;
import io.froe.protocol.version.VersionGate;
import io.froe.runtime.Environment;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Creates rollups, and reads their progress. Methods block. */
public record RollupAdmin(Environment environment, FroeClient client) {
  private static final Duration STREAM_RETENTION = Duration.ofDays(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_INITIAL_RANGE_COUNT = 256;
  private static final int SAMPLE_ROW_COUNT = 200;
  private static final int SAMPLE_CELL_COUNT = 4;
  private static final ImmutableSet<Code> UNREADABLE_SOURCE_CODES =
      ImmutableSet.of(
          Code.NOT_FOUND, Code.FAILED_PRECONDITION, Code.UNAVAILABLE, Code.DEADLINE_EXCEEDED);

  /**
   * Creates the rollup's table, and enables the change stream of {@code source} unless it has one.
   *
   * @throws IllegalArgumentException before any change, if {@code request} does not fit the source
   */
  @CanIgnoreReturnValue
  public TableDescriptor createRollup(TableDescriptor source, RollupRequest request)
      throws IOException {
    VersionGate.checkFinalized(client.getRoutingTable().getClusterVersion(), "A rollup");
    Rollup.Builder definition = request.describeRollup(source);
    if (definition.getValueTypeValue() == 0) {
      definition.setValueType(inferValueType(source, definition.build()));
    }
    Rollup rollup = definition.build();
    RollupTables.checkDefinition(rollup);
    Optional<String> problem = RollupTables.findSourceProblem(rollup, source);
    checkArgument(problem.isEmpty(), "%s", problem.orElse(""));
    String parent = getParent(source);
    CreateTableRequest.Builder table =
        CreateTableRequest.newBuilder()
            .setParent(parent)
            .setTableId(request.tableId())
            .setTable(RollupTables.describeTable(rollup, source, request.describeGcRule()));
    selectSplitKeys(source, rollup).forEach(key -> table.addInitialSplitsBuilder().setKey(key));

    createProgressTable(parent);
    TableCreation creation = TableCreation.newBuilder().setRequest(table).setRollup(rollup).build();
    TableChange created =
        environment.await(
            client.callServer(
                AdminServiceGrpc.getCreateTableWithOptionsMethod(),
                creation,
                /* isIdempotent= */ false));
    // Last, so that a refused rollup leaves its source unchanged.
    if (!source.hasChangeStream()) {
      enableStream(source);
    }
    return created.getTable();
  }

  public RollupStatus fetchStatus(TableDescriptor rollupTable) throws IOException {
    TableRoutes routes = client.getRoutingTable().findTable(rollupTable.getName());
    Rollup rollup =
        routes != null
                && routes.getTable().getId() == rollupTable.getId()
                && routes.getTable().getSchemaVersion() > rollupTable.getSchemaVersion()
            ? routes.getTable().getRollup()
            : rollupTable.getRollup();
    Checkpoints.Resolver resolver =
        new Checkpoints.Resolver(rollup, KeyInterval.getDefaultInstance());
    environment
        .await(client.readRows(Checkpoints.createScan(rollupTable)))
        .forEach(resolver::addRow);
    return RollupStatus.combineCheckpoints(rollup, resolver.resolveCheckpoints());
  }

  /** Returns the time of a server, because the caller's clock may differ from the cluster's. */
  public long fetchClusterMicros(TableDescriptor table) throws IOException {
    String sql = "SELECT UNIX_MICROS(CURRENT_TIMESTAMP())";
    QueryResult result = environment.await(client.executeQuery(getParent(table), sql, Map.of()));
    return (Long) requireNonNull(result.rows().get(0).get(0));
  }

  /**
   * Waits until the backfill has ended and the summaries reflect each write before this call. A
   * rollup of a rollup first waits for its source. Returns false after {@code timeout}.
   */
  public boolean awaitCurrent(TableDescriptor rollupTable, Duration timeout) throws IOException {
    long startNanos = environment.getMonotonicNanos();
    TableRoutes source =
        client.getRoutingTable().findTable(rollupTable.getRollup().getSourceTable());
    if (source != null
        && source.getTable().getId() == rollupTable.getRollup().getSourceTableId()
        && source.getTable().hasRollup()
        && !awaitCurrent(source.getTable(), timeout)) {
      return false;
    }
    OptionalLong presentMicros = OptionalLong.empty();
    while (true) {
      if (presentMicros.isEmpty()) {
        presentMicros = fetchPresentMicros(rollupTable);
      }
      RollupStatus status = fetchStatus(rollupTable);
      if (status.isBackfilled() && status.currentMicros() > presentMicros.orElse(Long.MAX_VALUE)) {
        return true;
      }
      if (Duration.ofNanos(environment.getMonotonicNanos() - startNanos).compareTo(timeout) > 0) {
        return false;
      }
      environment.sleep(POLL_INTERVAL);
    }
  }

  /**
   * Returns a time that follows the cluster's and the commit of each earlier write to the source,
   * whatever its owner's clock. It is empty while the source's change stream cannot be read.
   */
  private OptionalLong fetchPresentMicros(TableDescriptor rollupTable) throws IOException {
    ChangeQuery query =
        ChangeQuery.create(rollupTable.getRollup().getSourceTable()).withStartAtCurrentTime();
    try (ChangeReader reader = environment.await(client.openChangeReader(query))) {
      long micros = fetchClusterMicros(rollupTable);
      for (IntervalPosition interval :
          ReaderPositions.parseToken(reader.getPosition()).getIntervalsList()) {
        micros = Math.max(micros, interval.getPosition().getCommitMicros());
      }
      return OptionalLong.of(micros);
    } catch (FroeException e) {
      if (UNREADABLE_SOURCE_CODES.contains(e.getCode())) {
        return OptionalLong.empty();
      }
      throw e;
    }
  }

  static String getParent(TableDescriptor table) {
    return table.getName().substring(0, table.getName().lastIndexOf("/tables/"));
  }

  private Rollup.ValueType inferValueType(TableDescriptor source, Rollup rollup)
      throws IOException {
    String family = RollupTables.listSourceFamilies(rollup, source).get(0).getName();
    ReadRowsRequest.Builder request =
        ReadRowsRequest.newBuilder().setTableName(source.getName()).setRowsLimit(SAMPLE_ROW_COUNT);
    RowFilter.Chain.Builder filters = request.getFilterBuilder().getChainBuilder();
    filters.addFiltersBuilder().setFamilyNameRegexFilter(family.replace(".", "\\."));
    filters.addFiltersBuilder().setCellsPerColumnLimitFilter(SAMPLE_CELL_COUNT);
    List<Row> rows = environment.await(client.readRows(request.build()));
    Set<Rollup.ValueType> types = ValueTypes.inferTypes(rows, rollup.getQualifiersList());
    checkArgument(
        types.size() == 1,
        "the first rows of table=%s have %s; give --type int64, float64 or text%s",
        source.getName(),
        types.isEmpty() ? "no number that shows its type" : "values of the types " + types,
        types.isEmpty() ? "" : ", and --column for the columns of that type");
    return types.iterator().next();
  }

  /** One range for each of the source's divides the work among the servers from the start. */
  private Collection<ByteString> selectSplitKeys(TableDescriptor source, Rollup rollup) {
    TableRoutes table = client.getRoutingTable().findTable(source.getName());
    List<RangeRoute> routes = table == null ? List.of() : table.getRoutes();
    RollupKeys keys = new RollupKeys(rollup);
    Set<ByteString> splitKeys = new LinkedHashSet<>();
    int step = routes.size() / MAX_INITIAL_RANGE_COUNT + 1;
    for (int index = step; index < routes.size(); index += step) {
      splitKeys.add(keys.alignStart(routes.get(index).getStartKey()));
    }
    splitKeys.remove(ByteString.EMPTY);
    return splitKeys;
  }

  private void createProgressTable(String parent) throws IOException {
    try {
      environment.await(client.createTable(Checkpoints.describeTable(parent)));
    } catch (FroeException e) {
      if (e.getCode() != Code.ALREADY_EXISTS) {
        throw e;
      }
    }
  }

  private void enableStream(TableDescriptor source) throws IOException {
    UpdateTableRequest.Builder request = UpdateTableRequest.newBuilder();
    request.getUpdateMaskBuilder().addPaths("change_stream_config");
    request
        .getTableBuilder()
        .setName(source.getName())
        .getChangeStreamConfigBuilder()
        .getRetentionPeriodBuilder()
        .setSeconds(STREAM_RETENTION.toSeconds());
    environment.await(
        client.callServer(
            AdminServiceGrpc.getUpdateTableMethod(), request.build(), /* isIdempotent= */ true));
  }
}
