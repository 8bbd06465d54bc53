package io.froe.testing.upgrade;

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.bigtable.v2.BigtableGrpc.BigtableBlockingStub;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Writes the content of a data set, through only the command line and the Bigtable API. */
final class DataSetWorkload {
  static final String TABLE = "projects/froe/instances/froe/tables/telemetry";
  private static final int DEVICE_COUNT = 40;
  private static final int SAMPLE_COUNT = 500;

  /** Runs a command of the release that is being recorded. */
  interface CommandRunner {
    void runCommand(String commandLine) throws IOException;
  }

  private final CommandRunner runner;
  private final BigtableBlockingStub api;
  private final List<MutateRowRequest> tokenRequests = new ArrayList<>();

  DataSetWorkload(CommandRunner runner, BigtableBlockingStub api) {
    this.runner = runner;
    this.api = api;
  }

  /** Creates a table with the families of {@link #TABLE}, and no GC rules. */
  static void createTable(CommandRunner runner, String name) throws IOException {
    runner.runCommand(
        "table create "
            + name
            + " --family plain --family versions --family age --split device-20");
    for (String aggregate : List.of("sum", "min", "max")) {
      runner.runCommand("family create " + name + " " + aggregate + " --aggregate " + aggregate);
    }
  }

  /** Creates a table whose rows have enough regular samples to be stored in series blocks. */
  void writeSamples(String name) throws IOException {
    createTable(runner, name);
    for (int device = 0; device < DEVICE_COUNT; device += 10) {
      MutateRowRequest.Builder request =
          MutateRowRequest.newBuilder()
              .setTableName(TABLE.replace("telemetry", name))
              .setRowKey(copyFromUtf8("device-%02d".formatted(device)));
      for (int index = 0; index < SAMPLE_COUNT; index++) {
        addCell(request, "plain", index * 10_000_000L, device + "." + index * index % 10);
      }
      var unused = api.mutateRow(request.build());
    }
    runner.runCommand("admin compact --table " + name);
  }

  /** Returns the requests that had an idempotency token. Each adds to a sum. */
  List<MutateRowRequest> writeContent() throws IOException {
    createTable(runner, "telemetry");
    runner.runCommand("set telemetry deleted-table plain:value=1");
    runner.runCommand("table delete telemetry");
    createTable(runner, "telemetry");
    runner.runCommand("admin move --table telemetry --key device-00 --server server-0");
    runner.runCommand("admin move --table telemetry --key device-20 --server server-1");

    writeRound(0);
    runner.runCommand("admin flush --table telemetry");
    runner.runCommand("admin compact --table telemetry");
    writeRound(1);
    runner.runCommand("admin flush --table telemetry");
    runner.runCommand("admin split --table telemetry --key device-10");
    writeRound(2);
    // A change of a rule may flush, but these writes stay in the logs.
    writeDevices(3);
    return tokenRequests;
  }

  private void writeDevices(int round) throws IOException {
    for (int device = 0; device < DEVICE_COUNT; device++) {
      writeDevice(round, device);
    }
    runner.runCommand("set telemetry binary-\\xff%d plain:\\xfe=\\x00\\x80".formatted(round));
  }

  private void writeRound(int round) throws IOException {
    writeDevices(round);
    runner.runCommand("set telemetry dropped-%d plain:value=1".formatted(round));
    runner.runCommand("delete telemetry --prefix dropped-%d".formatted(Math.max(0, round - 1)));
    // The cells that a rule has collected must not return when it is relaxed.
    runner.runCommand("family update telemetry versions --max-versions " + (round + 1));
    runner.runCommand("family update telemetry versions --max-versions 100");
    runner.runCommand("family update telemetry age --max-age 1d");
    runner.runCommand("family update telemetry age --max-versions 100");
  }

  private void writeDevice(int round, int device) {
    ByteString key = copyFromUtf8("device-%02d".formatted(device));
    MutateRowRequest.Builder request =
        MutateRowRequest.newBuilder().setTableName(TABLE).setRowKey(key);
    request
        .getIdempotencyBuilder()
        .setToken(copyFromUtf8("token-%d-%02d".formatted(round, device)));
    switch ((device + 4 * round) % 16) {
      case 0 -> request.addMutationsBuilder().getDeleteFromRowBuilder();
      case 1 -> request.addMutationsBuilder().getDeleteFromFamilyBuilder().setFamilyName("plain");
      case 2 -> addColumnDeletion(request, /* endMicros= */ 0);
      case 3 -> addColumnDeletion(request, /* endMicros= */ 2000);
      default -> {}
    }
    String value = "value-" + round + "-" + device;
    for (int version = 0; version < 3; version++) {
      long timestampMicros = (3 * round + version) * 1000L;
      addCell(request, "plain", timestampMicros, device == 15 ? value.repeat(4000) : value);
      addCell(request, "versions", timestampMicros, value);
    }
    addCell(request, "plain", /* timestampMicros= */ -1, "server-time");
    // The years 1970 and 2223, so that the result does not depend on the date of a test run.
    addCell(request, "age", round * 1000L, "expired");
    addCell(request, "age", 8_000_000_000_000_000L + round * 1000L, value);
    for (String family : List.of("sum", "min", "max")) {
      Mutation.AddToCell.Builder input =
          request.addMutationsBuilder().getAddToCellBuilder().setFamilyName(family);
      input.getColumnQualifierBuilder().setRawValue(copyFromUtf8("value"));
      input.getTimestampBuilder().setRawTimestampMicros(0);
      input.getInputBuilder().setIntValue(1 + (device + round) % 3);
    }
    tokenRequests.add(request.build());
    var unusedWrite = api.mutateRow(request.build());

    ReadModifyWriteRowRequest.Builder increment =
        ReadModifyWriteRowRequest.newBuilder().setTableName(TABLE).setRowKey(key);
    increment
        .addRulesBuilder()
        .setFamilyName("plain")
        .setColumnQualifier(copyFromUtf8("count"))
        .setIncrementAmount(1);
    var unusedIncrement = api.readModifyWriteRow(increment.build());
  }

  private static void addCell(
      MutateRowRequest.Builder request, String family, long timestampMicros, String value) {
    request
        .addMutationsBuilder()
        .getSetCellBuilder()
        .setFamilyName(family)
        .setColumnQualifier(copyFromUtf8("value"))
        .setTimestampMicros(timestampMicros)
        .setValue(copyFromUtf8(value));
  }

  private static void addColumnDeletion(MutateRowRequest.Builder request, long endMicros) {
    request
        .addMutationsBuilder()
        .getDeleteFromColumnBuilder()
        .setFamilyName("plain")
        .setColumnQualifier(copyFromUtf8("value"))
        .getTimeRangeBuilder()
        .setEndTimestampMicros(endMicros);
  }
}
