/**
 * {@code bench distributed}: one of several load generators that share one table of a running
 * cluster. Depends on cluster, load and the client.
 */
package io.froe.bench.distributed;
