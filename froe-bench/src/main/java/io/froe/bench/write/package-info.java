/** Measures write throughput and latency. Depends on cluster, driver and load. */
package io.froe.bench.write;
