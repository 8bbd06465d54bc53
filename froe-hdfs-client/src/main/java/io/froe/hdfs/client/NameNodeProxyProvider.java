package io.froe.hdfs.client;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.MoreCollectors;
import com.google.common.reflect.Reflection;
import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.Method;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.hdfs.server.namenode.ha.HAProxyFactory;
import org.apache.hadoop.ipc.CallerContext;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.net.NetUtils;
import org.jspecify.annotations.Nullable;

/**
 * Hadoop's failover between NameNodes, with a {@link ProbingCallHandler} for each. Hadoop creates
 * it by reflection. It also refuses two steps of a writer that no property turns off:
 *
 * <ul>
 *   <li>pipeline recovery, which a DataNode starts by announcing its restart, and which could
 *       replace a fenced replica;
 *   <li>a block on fewer than three DataNodes, whose sealer would wait for replicas that never
 *       existed.
 * </ul>
 *
 * <p>It marks {@link BackgroundCalls}, and reports to a {@link FinalWrite}. Thread-safe.
 */
public final class NameNodeProxyProvider<T> extends ConfiguredFailoverProxyProvider<T> {
  private static final Method ADD_BLOCK_METHOD = findMethod("addBlock");
  private static final ImmutableSet<Method> OPEN_METHODS =
      ImmutableSet.of(findMethod("getBlockLocations"), findMethod("getBatchedListing"));
  private static final Method FSYNC_METHOD = findMethod("fsync");
  private static final Method COMPLETE_METHOD = findMethod("complete");
  private static final Method RENAME_METHOD = findMethod("rename2");
  private static final ImmutableSet<Method> PIPELINE_RECOVERY_METHODS =
      ImmutableSet.of(findMethod("updateBlockForPipeline"), findMethod("getAdditionalDatanode"));

  /** Marked calls can queue for seconds, and their retries would only lengthen that queue. */
  private static final int MAX_BACKGROUND_TIMEOUT_FACTOR = 8;

  private static final class NameNodeCallHandler extends ProbingCallHandler {
    private final boolean isBackground;

    /** Has its own timeout and probe, so that no other call waits for a queued open. */
    private final ProbingCallHandler openHandler;

    NameNodeCallHandler(Object target, String address, Duration callTimeout, boolean isBackground) {
      super(
          target,
          address,
          callTimeout,
          callTimeout.multipliedBy(isBackground ? MAX_BACKGROUND_TIMEOUT_FACTOR : 1));
      this.isBackground = isBackground;
      openHandler =
          new ProbingCallHandler(
              target,
              address,
              callTimeout,
              callTimeout.multipliedBy(MAX_BACKGROUND_TIMEOUT_FACTOR));
    }

    @Override
    public void close() {
      openHandler.closeGuard();
      super.close();
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments)
        throws Throwable {
      if (OPEN_METHODS.contains(method) && DataFileOpens.isMarked(CallerContext.getCurrent())) {
        return openHandler.invoke(proxy, method, arguments);
      }
      if (PIPELINE_RECOVERY_METHODS.contains(method)) {
        // Without the interrupt, Hadoop repeats the call and the sync blocks until its timeout.
        Thread.currentThread().interrupt();
        throw new InterruptedIOException(
            "pipeline recovery is disabled: method=" + method.getName());
      }
      if (method.equals(ADD_BLOCK_METHOD)) {
        PipelineOverrides.applyOverride(arguments);
      }
      FinalWrite write = FinalWrite.getCurrent();
      if (write != null && method.equals(FSYNC_METHOD)) {
        // It would log the block's length, as the close that follows does.
        releaseCallId();
        return null;
      }
      Object result;
      CallerContext previousContext = CallerContext.getCurrent();
      try {
        CallerContext.setCurrent(isBackground ? BackgroundCalls.CONTEXT : previousContext);
        result = super.invoke(proxy, method, arguments);
      } catch (Throwable e) {
        if (write != null) {
          write.recordFailedAttempt();
        }
        throw e;
      } finally {
        CallerContext.setCurrent(previousContext);
      }
      if (write != null
          && (method.equals(RENAME_METHOD)
              || (method.equals(COMPLETE_METHOD) && Boolean.TRUE.equals(result)))) {
        write.recordSuccess();
      }
      if (method.equals(ADD_BLOCK_METHOD)
          && result instanceof LocatedBlock block
          && block.getLocations().length < FileStore.REPLICA_COUNT) {
        // Hadoop retries any exception that does not come from the NameNode.
        throw new RemoteException(
            IOException.class.getName(),
            String.format(
                "block=%s has pipelineLength=%d, expected %d",
                block.getBlock(), block.getLocations().length, FileStore.REPLICA_COUNT));
      }
      return result;
    }
  }

  /** Moves the calls off a replaced NameNode, which answers some and withholds others. */
  private final Duration callTimeout;

  private final boolean isBackground;

  public NameNodeProxyProvider(
      Configuration configuration, URI uri, Class<T> protocol, HAProxyFactory<T> proxyFactory) {
    super(configuration, uri, protocol, proxyFactory);
    callTimeout = Duration.ofMillis(proxies.size() > 1 ? Client.getRpcTimeout(configuration) : 0);
    isBackground = BackgroundCalls.isEnabled(configuration);
  }

  @Override
  protected NNProxyInfo<T> createProxyIfNeeded(NNProxyInfo<T> info) {
    if (info.proxy == null) {
      T target = super.createProxyIfNeeded(info).proxy;
      info.proxy =
          Reflection.newProxy(
              xface,
              new NameNodeCallHandler(
                  target,
                  NetUtils.getHostPortString(info.getAddress()),
                  callTimeout,
                  isBackground));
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
