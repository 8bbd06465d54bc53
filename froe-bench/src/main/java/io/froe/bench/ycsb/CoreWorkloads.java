package io.froe.bench.ycsb;

import com.google.common.collect.ImmutableMap;
import java.util.Map;
import java.util.Properties;
import site.ycsb.WorkloadException;
import site.ycsb.measurements.Measurements;
import site.ycsb.workloads.CoreWorkload;

/** The operation mixes of YCSB's workload files. Records have YCSB's 10 fields. */
enum CoreWorkloads {
  A("zipfian", Map.of("read", 0.5, "update", 0.5)),
  B("zipfian", Map.of("read", 0.95, "update", 0.05)),
  C("zipfian", Map.of("read", 1.0)),
  D("latest", Map.of("read", 0.95, "insert", 0.05)),
  E("zipfian", Map.of("scan", 0.95, "insert", 0.05)),
  F("zipfian", Map.of("read", 0.5, "readmodifywrite", 0.5));

  static final int FIELD_COUNT = 10;

  private final String distribution;
  private final ImmutableMap<String, Double> proportions;

  CoreWorkloads(String distribution, Map<String, Double> proportions) {
    this.distribution = distribution;
    this.proportions = ImmutableMap.copyOf(proportions);
  }

  /** Creates this workload for a table of {@code recordCount} records; it can also load them. */
  CoreWorkload createWorkload(long recordCount, int fieldBytes) {
    Properties properties = new Properties();
    properties.setProperty("recordcount", Long.toString(recordCount));
    // The run has a duration instead. This only sizes the key space of inserts in a zipfian mix.
    properties.setProperty("operationcount", Long.toString(recordCount));
    properties.setProperty("fieldcount", Integer.toString(FIELD_COUNT));
    properties.setProperty("fieldlength", Integer.toString(fieldBytes));
    properties.setProperty("requestdistribution", distribution);
    properties.setProperty("maxscanlength", "100");
    properties.setProperty("readproportion", "0");
    properties.setProperty("updateproportion", "0");
    proportions.forEach(
        (operation, share) -> properties.setProperty(operation + "proportion", share.toString()));
    Measurements.setProperties(properties);
    CoreWorkload workload = new CoreWorkload();
    try {
      workload.init(properties);
    } catch (WorkloadException e) {
      throw new IllegalArgumentException("YCSB rejects properties=" + properties, e);
    }
    return workload;
  }
}
