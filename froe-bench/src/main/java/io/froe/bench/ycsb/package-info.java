/** YCSB's core workloads over the driver interface. Depends on {@code cluster} and {@code load}. */
package io.froe.bench.ycsb;
