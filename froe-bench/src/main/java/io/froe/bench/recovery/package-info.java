/** Measures heal time. Depends on cluster, driver and load. */
package io.froe.bench.recovery;
