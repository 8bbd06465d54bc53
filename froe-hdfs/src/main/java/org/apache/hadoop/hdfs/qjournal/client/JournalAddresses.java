package org.apache.hadoop.hdfs.qjournal.client;

import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_JOURNALNODE_RPC_PORT_DEFAULT;
import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_NAMENODE_EDITS_QJOURNALS_RESOLUTION_ENABLED;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.common.Util;
import org.apache.hadoop.net.NetUtils;

/** Replaces HDFS's parser of a journal's URI, which fails if one host name does not resolve. */
public final class JournalAddresses {
  private JournalAddresses() {}

  /**
   * Returns an address for every JournalNode of {@code uri}, resolved or not, so that the quorum
   * size is constant. Hadoop's RPC client resolves the name again after each failure to connect.
   */
  public static List<InetSocketAddress> parseAddresses(URI uri, Configuration configuration)
      throws IOException {
    if (configuration.getBoolean(DFS_NAMENODE_EDITS_QJOURNALS_RESOLUTION_ENABLED, false)) {
      // A name then stands for several JournalNodes, whose count is unknown unless it resolves.
      return Util.getAddressesList(uri, configuration);
    }
    return Splitter.on(';')
        .trimResults()
        .omitEmptyStrings()
        .splitToStream(uri.getAuthority())
        .map(endpoint -> NetUtils.createSocketAddr(endpoint, DFS_JOURNALNODE_RPC_PORT_DEFAULT))
        .toList();
  }
}
