package io.froe.bench.distributed;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that all processes of one distributed run share. */
class TableOptions {
  @Option(names = "--endpoints", required = true, split = ",", description = "Some servers.")
  List<String> endpoints = new ArrayList<>();

  @Option(
      names = "--table",
      description =
          "A new table. Generator 0 creates it, and TABLE-results for the watch step; none deletes them.")
  String tableId = "telemetry";

  @Option(names = "--generators", description = "Number of load generators.")
  int generatorCount = 1;

  @Option(names = "--set", description = "A setting of the client: key=value. Repeatable.")
  Map<String, String> settings = new LinkedHashMap<>();
}
