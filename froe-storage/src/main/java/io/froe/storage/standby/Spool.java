package io.froe.storage.standby;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The index of a scratch file with unsorted bundles. Guarded by the lock of its {@link StandbyLog}.
 */
final class Spool {
  final SharedFile file;
  final Deque<SpoolChunk> chunks = new ArrayDeque<>();
  long fileLength;
  long contentLength;

  /** The last counter of each epoch, once the spool takes no more bundles. */
  @Nullable Map<Long, Long> finalCounters;

  Spool(SharedFile file) {
    this.file = file;
  }

  /** Records a bundle that has been appended to the file. */
  void addBundle(ByteString bundle) {
    int bundleContentLength = BlockBundle.getContentLength(bundle);
    SpoolChunk chunk = new SpoolChunk(file, fileLength, bundle.size(), bundleContentLength);
    SpoolChunk merged = chunks.isEmpty() ? null : chunks.getLast().tryMerge(chunk);
    if (merged != null) {
      chunks.removeLast();
    }
    chunks.add(merged == null ? chunk : merged);
    fileLength += bundle.size();
    contentLength += bundleContentLength;
  }
}
