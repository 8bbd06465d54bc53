/** Starts a Froe or HBase cluster for one benchmark run. Depends on driver, cli and client. */
package io.froe.bench.cluster;
