/** Measures how ranges split and move under load. Depends on cluster, driver and load. */
package io.froe.bench.balance;
