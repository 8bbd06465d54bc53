/**
 * How HDFS daemons state their cluster versions, and keep out the peers that lack the current one.
 */
package io.froe.hdfs.version;
