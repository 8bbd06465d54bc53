/**
 * What Froe changes inside its DataNodes: the fence of open replicas, the refusal of every recovery
 * that could invalidate a replica, and how block files are synced, measured and deleted.
 */
package io.froe.hdfs.datanode;
