/** Elects the active NameNode, and replaces one that has failed or is unreachable. */
package io.froe.hdfs.failover;
