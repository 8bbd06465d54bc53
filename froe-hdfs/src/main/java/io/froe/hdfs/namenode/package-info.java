/** Froe's extensions of the NameNode. */
package io.froe.hdfs.namenode;
