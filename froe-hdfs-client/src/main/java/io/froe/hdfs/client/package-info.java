/**
 * The file store on HDFS, and the HDFS settings that Froe ships. It never runs in the simulation,
 * so it uses threads and clocks directly.
 */
package io.froe.hdfs.client;
