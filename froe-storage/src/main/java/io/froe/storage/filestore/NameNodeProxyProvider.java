package io.froe.storage.filestore;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.MoreCollectors;
import com.google.common.reflect.Reflection;
import java.io.InterruptedIOException;
import java.lang.reflect.Method;
import java.net.URI;
import java.util.Arrays;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.hdfs.server.namenode.ha.HAProxyFactory;
import org.jspecify.annotations.Nullable;

/**
 * Hadoop's failover between NameNodes, with a {@link ProbingCallHandler} for each, and without
 * pipeline recovery. A DataNode that announces its restart starts one whatever the client's
 * settings are, and the writer could then replace a fenced replica. Hadoop creates it by
 * reflection. Thread-safe.
 */
public final class NameNodeProxyProvider<T> extends ConfiguredFailoverProxyProvider<T> {
  private static final ImmutableSet<Method> PIPELINE_RECOVERY_METHODS =
      ImmutableSet.of(findMethod("updateBlockForPipeline"), findMethod("getAdditionalDatanode"));

  private static final class NameNodeCallHandler extends ProbingCallHandler {
    NameNodeCallHandler(Object target, String address) {
      super(target, address);
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments)
        throws Throwable {
      if (PIPELINE_RECOVERY_METHODS.contains(method)) {
        // Without the interrupt, Hadoop repeats the call and the sync blocks until its timeout.
        Thread.currentThread().interrupt();
        throw new InterruptedIOException(
            "pipeline recovery is disabled: method=" + method.getName());
      }
      return super.invoke(proxy, method, arguments);
    }
  }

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

  /** Throws if Hadoop has renamed or overloaded the method. */
  private static Method findMethod(String name) {
    return Arrays.stream(ClientProtocol.class.getMethods())
        .filter(method -> method.getName().equals(name))
        .collect(MoreCollectors.toOptional())
        .orElseThrow(() -> new NoSuchMethodError("ClientProtocol." + name));
  }
}
