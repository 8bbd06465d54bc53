/** Restricts the RPC and HTTP ports of the HDFS daemons to authorized callers. */
package io.froe.hdfs.security;
