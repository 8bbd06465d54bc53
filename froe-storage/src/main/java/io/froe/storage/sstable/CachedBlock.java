package io.froe.storage.sstable;

/** The immutable, parsed content of a block. */
sealed interface CachedBlock permits LargeBlock.EntryLength, BloomFilter, DataBlock {
  int getMemoryBytes();
}
