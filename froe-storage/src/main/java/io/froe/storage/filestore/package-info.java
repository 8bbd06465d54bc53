/**
 * The file store on HDFS, and the HDFS settings that Froe ships. This is the only storage package
 * that depends on Hadoop. It never runs in the simulation, so it uses threads and clocks directly.
 */
package io.froe.storage.filestore;
