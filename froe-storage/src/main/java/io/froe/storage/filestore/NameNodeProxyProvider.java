package io.froe.storage.filestore;

import com.google.common.reflect.Reflection;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.hdfs.server.namenode.ha.HAProxyFactory;

/**
 * Hadoop's failover between NameNodes, with a {@link NameNodeCallHandler} for each. Hadoop creates
 * it by reflection. Thread-safe.
 */
public final class NameNodeProxyProvider<T> extends ConfiguredFailoverProxyProvider<T> {
  public NameNodeProxyProvider(
      Configuration configuration, URI uri, Class<T> protocol, HAProxyFactory<T> proxyFactory) {
    super(configuration, uri, protocol, proxyFactory);
  }

  @Override
  protected NNProxyInfo<T> createProxyIfNeeded(NNProxyInfo<T> info) {
    if (info.proxy == null) {
      T target = super.createProxyIfNeeded(info).proxy;
      info.proxy = Reflection.newProxy(xface, new NameNodeCallHandler(target, info.proxyInfo));
    }
    return info;
  }
}
