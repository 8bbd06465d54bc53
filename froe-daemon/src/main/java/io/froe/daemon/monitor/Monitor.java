package io.froe.daemon.monitor;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.froe.daemon.monitor.HttpEndpoints.Response;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.transport.Transport;
import io.froe.transport.security.AccessRole;
import io.froe.transport.security.Credentials;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Starts the HTTP port of a table server or a coordinator. */
public final class Monitor {
  private static final int THREAD_COUNT = 8;

  private final Environment environment;
  private final Settings settings;
  private final HttpEndpoints endpoints;

  public Monitor(Environment environment, Settings settings, PrometheusMeterRegistry registry) {
    this.environment = environment;
    this.settings = settings;
    // The JDK server has no default limit on the time for which a stalled client holds a thread.
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "60");
    endpoints =
        new HttpEndpoints(
            Credentials.loadFrom(settings),
            new InetSocketAddress(
                settings.get(RuntimeSettings.NODE_HOST),
                settings.get(RuntimeSettings.NODE_PORT) + RuntimeSettings.HTTP_PORT_OFFSET));
    List.of(
            new JvmMemoryMetrics(),
            new JvmGcMetrics(),
            new JvmThreadMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(registry));
    endpoints.addRoute(
        "/metrics",
        AccessRole.READ,
        uri -> Response.createOk("text/plain; version=0.0.4", registry.scrape()));
    endpoints.addRoute(
        "/health", AccessRole.ANONYMOUS, uri -> Response.createText(HTTP_OK, "running"));
  }

  /** Serves metrics, health and readiness. */
  public void start(BooleanSupplier isReady) throws IOException {
    endpoints.addRoute(
        "/ready",
        AccessRole.ANONYMOUS,
        uri ->
            isReady.getAsBoolean()
                ? Response.createText(HTTP_OK, "ready")
                : Response.createText(HTTP_UNAVAILABLE, "not ready"));
    endpoints.start(environment.createExecutor("http", THREAD_COUNT));
  }

  /** Also serves the status page. A coordinator is ready while it is the active one. */
  public void startWithStatusPage(Transport transport) throws IOException {
    StatusPage page = new StatusPage(transport, RuntimeSettings.getEndpoint(settings));
    page.addRoutes(endpoints);
    start(page::isCoordinatorActive);
  }
}
