/** The benchmarks of single-row reads and of scans. Depends on {@code cluster} and {@code load}. */
package io.froe.bench.read;
