/** The telemetry benchmark: space, sustained ingest with expiry, and dashboard reads. */
package io.froe.bench.telemetry;
