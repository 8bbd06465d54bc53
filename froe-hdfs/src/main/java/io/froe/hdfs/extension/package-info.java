/** What the extensions of the DataNode and the JournalNode share. */
package io.froe.hdfs.extension;
