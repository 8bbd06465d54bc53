/** The settings of the HDFS daemons. */
package io.froe.hdfs.config;
