/** Runs the HDFS daemons with Froe's extensions. Depends on the runtime and the file store. */
package io.froe.hdfs;
