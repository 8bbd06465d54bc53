package io.froe.cli.daemon;

import io.froe.cli.lock.CuratorLockService;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.froe.runtime.filestore.LocalScratchStore;
import io.froe.storage.filestore.HdfsFileStore;
import io.froe.transport.GrpcTransport;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.reflect.Method;
import java.nio.file.Path;

/** Runs a table server or a coordinator on the real file store, lock service and network. */
final class FroeDaemons {
  private FroeDaemons() {}

  static void runServer(Settings settings) throws Exception {
    Path directory = Path.of(settings.get(RuntimeSettings.NODE_DIRECTORY));
    GrpcTransport transport = GrpcTransport.create(settings);
    invokeStart(
        "io.froe.server.TableServer",
        createEnvironment(),
        settings,
        HdfsFileStore.connect(settings),
        new LocalScratchStore(directory.resolve("scratch")),
        CuratorLockService.connect(settings, transport),
        transport);
    Thread.currentThread().join();
  }

  static void runCoordinator(Settings settings) throws Exception {
    GrpcTransport transport = GrpcTransport.create(settings);
    invokeStart(
        "io.froe.coordinator.Coordinator",
        createEnvironment(),
        settings,
        HdfsFileStore.connect(settings),
        CuratorLockService.connect(settings, transport),
        transport);
    Thread.currentThread().join();
  }

  private static SystemEnvironment createEnvironment() {
    return SystemEnvironment.createForProcess(
        new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
  }

  private static void invokeStart(String className, Object... arguments) throws Exception {
    for (Method method : Class.forName(className).getMethods()) {
      if (method.getName().equals("start")) {
        method.invoke(null, arguments);
      }
    }
  }
}
