/** The latency and the status of requests, by method and table. */
package io.froe.server.api.metrics;
