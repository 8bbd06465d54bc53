/** Asks the coordinators and the HDFS daemons which cluster versions they support. */
package io.froe.daemon.version;
