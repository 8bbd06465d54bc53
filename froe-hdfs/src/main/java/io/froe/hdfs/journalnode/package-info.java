/** Keeps a JournalNode with an old or empty disk from voting until it has caught up. */
package io.froe.hdfs.journalnode;
