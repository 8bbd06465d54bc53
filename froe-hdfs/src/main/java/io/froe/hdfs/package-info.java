/** Runs the HDFS daemons with the extensions of its subpackages, none of which depends on it. */
package io.froe.hdfs;
