/** The commands for backups, for their copies outside the cluster, and for a lost catalog. */
package io.froe.cli.backup;
