/**
 * What Froe changes inside its DataNodes: which replicas take part in lease recovery, and how block
 * files are synced and deleted. Depends on Hadoop's server classes only.
 */
package io.froe.hdfs.datanode;
