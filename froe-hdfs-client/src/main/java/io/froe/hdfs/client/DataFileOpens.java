package io.froe.hdfs.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.BatchedDirectoryListing;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.HdfsPartialListing;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.CallerContext;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.jspecify.annotations.Nullable;

/**
 * Makes and marks the NameNode calls that locate the blocks of data files. Froe's NameNode serves
 * them after unmarked calls, and before {@link BackgroundCalls}, because a read may wait for one.
 */
public final class DataFileOpens {
  /** The mark, in Hadoop's RPC header. */
  public static final CallerContext CONTEXT = new CallerContext.Builder("froe-open").build();

  /**
   * Replaces the continuation key of a listing that has only files, with read tokens. A NameNode of
   * cluster version 5 or earlier sends none.
   */
  public static final ByteString READABLE_MARK = ByteString.copyFromUtf8("froe-readable");

  private DataFileOpens() {}

  public static boolean isMarked(@Nullable CallerContext context) {
    return context != null && CONTEXT.getContext().equals(context.getContext());
  }

  static LocatedBlocks locateBlocks(DFSClient client, String path) throws IOException {
    return runMarkedCall(() -> client.getLocatedBlocks(path, 0, Long.MAX_VALUE));
  }

  /**
   * Omits each path that is not a closed file with replicas of all blocks. Only {@link
   * #locateBlocks} answers for those, because a replaced or starting NameNode may be wrong.
   */
  static Map<String, LocatedBlocks> locateClosedFiles(DFSClient client, List<String> paths)
      throws IOException {
    BatchedDirectoryListing response;
    try {
      response =
          runMarkedCall(
              () ->
                  client.batchedListPaths(
                      paths.toArray(String[]::new),
                      HdfsFileStatus.EMPTY_NAME,
                      /* needLocation= */ true));
    } catch (RemoteException e) {
      // The paths exceed the NameNode's dfs.batched.ls.limit.
      if (IllegalArgumentException.class.getName().equals(e.getClassName())) {
        return Map.of();
      }
      throw e;
    }
    // Hadoop returns null for a response without files.
    if (response == null || !Arrays.equals(response.getStartAfter(), READABLE_MARK.toByteArray())) {
      return Map.of();
    }
    Map<String, LocatedBlocks> blocksByPath = new HashMap<>();
    for (HdfsPartialListing listing : response.getListings()) {
      LocatedBlocks blocks =
          ((HdfsLocatedFileStatus) listing.getPartialListing().get(0)).getLocatedBlocks();
      if (!blocks.isUnderConstruction()
          && blocks.getLocatedBlocks().stream()
              .allMatch(block -> block.getLocations().length > 0)) {
        blocksByPath.put(paths.get(listing.getParentIdx()), blocks);
      }
    }
    return blocksByPath;
  }

  private static <T> T runMarkedCall(CallableRaisingIOE<T> call) throws IOException {
    CallerContext previousContext = CallerContext.getCurrent();
    CallerContext.setCurrent(CONTEXT);
    try {
      return call.apply();
    } finally {
      CallerContext.setCurrent(previousContext);
    }
  }
}
