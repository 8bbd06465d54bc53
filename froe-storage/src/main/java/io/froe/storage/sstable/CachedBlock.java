package io.froe.storage.sstable;

/** The immutable, parsed content of a block. */
sealed interface CachedBlock permits EntryBlock, BloomFilter {
  int getMemoryBytes();
}
