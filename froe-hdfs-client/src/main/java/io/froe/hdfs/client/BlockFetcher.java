package io.froe.hdfs.client;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.BlockReader;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.client.impl.BlockReaderFactory;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.datatransfer.InvalidEncryptionKeyException;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.UserGroupInformation;

/** Reads from one chosen replica, with the socket timeout of one client. Thread-safe. */
final class BlockFetcher {
  private final DFSClient client;
  private final Configuration configuration;
  private final UserGroupInformation user;

  BlockFetcher(DFSClient client, Configuration configuration) throws IOException {
    this.client = client;
    this.configuration = configuration;
    user = UserGroupInformation.getCurrentUser();
  }

  /** Fills {@code output} with the bytes at {@code position} of the file, within {@code block}. */
  void fetchBytes(
      String path,
      LocatedBlock block,
      boolean isFinalized,
      boolean verifiesChecksums,
      DatanodeInfo node,
      long position,
      ByteBuffer output)
      throws IOException {
    String address = node.getXferAddr(client.getConf().isConnectToDnViaHostname());
    try (BlockReader reader =
        new BlockReaderFactory(client.getConf())
            .setInetSocketAddress(NetUtils.createSocketAddr(address, -1, null, true))
            .setRemotePeerFactory(client)
            .setDatanodeInfo(node)
            .setStorageType(StorageType.DEFAULT)
            .setFileName(path)
            .setBlock(block.getBlock())
            .setBlockToken(block.getBlockToken())
            .setStartOffset(position - block.getStartOffset())
            .setLength(output.remaining())
            .setVerifyChecksum(verifiesChecksums)
            .setClientName(client.getClientName())
            .setCachingStrategy(client.getDefaultReadCachingStrategy())
            .setAllowShortCircuitLocalReads(isFinalized)
            .setClientCacheContext(client.getClientContext())
            .setUserGroupInformation(user)
            .setConfiguration(configuration)
            .build()) {
      while (output.hasRemaining()) {
        if (reader.read(output) <= 0) {
          throw new EOFException("the replica of file=" + path + " on " + node + " is too short");
        }
      }
    } catch (InvalidEncryptionKeyException e) {
      // The next connection then requests a current key from the NameNode.
      client.clearDataEncryptionKey();
      throw e;
    }
  }
}
