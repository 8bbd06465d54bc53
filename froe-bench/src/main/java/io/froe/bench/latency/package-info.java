/** Records the latency of a running cluster for each second, while another tool injects faults. */
package io.froe.bench.latency;
