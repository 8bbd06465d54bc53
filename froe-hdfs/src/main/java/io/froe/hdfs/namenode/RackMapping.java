package io.froe.hdfs.namenode;

import io.froe.hdfs.config.HdfsDaemonSettings;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.net.AbstractDNSToSwitchMapping;
import org.apache.hadoop.net.NetworkTopology;
import org.jspecify.annotations.Nullable;

/**
 * Gives the NameNode each DataNode's rack from {@code namenode.racks}. Hadoop's own mappings see
 * only the IP address, which all DataNodes of a local cluster share; this one sees the host name.
 */
public final class RackMapping extends AbstractDNSToSwitchMapping {
  public static final String CONFIGURATION_KEY = "froe.racks";

  private volatile Map<String, String> racksByHost = Map.of();

  @Override
  public void setConf(@Nullable Configuration configuration) {
    super.setConf(configuration);
    if (configuration != null) {
      racksByHost =
          HdfsDaemonSettings.RACKS_BY_HOST.parser().apply(configuration.get(CONFIGURATION_KEY, ""));
    }
  }

  @Override
  public List<String> resolve(List<String> hosts) {
    return hosts.stream()
        .map(racksByHost::get)
        .map(rack -> rack == null ? NetworkTopology.DEFAULT_RACK : "/" + rack)
        .toList();
  }

  @Override
  public void reloadCachedMappings() {}

  @Override
  public void reloadCachedMappings(List<String> hosts) {}
}
