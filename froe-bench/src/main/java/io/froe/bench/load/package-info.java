/** Generates telemetry, records latencies and verifies acknowledged writes. Depends on driver. */
package io.froe.bench.load;
