/** {@code bench log}: the log and the file store alone, on a real HDFS without table servers. */
package io.froe.bench.log;
