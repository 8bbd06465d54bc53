/**
 * The {@code chaos} command: faults on the processes and disks of a local cluster, under the
 * recorded workload. Depends on history and on the cluster launcher.
 */
package io.froe.testing.chaos;
