package io.froe.hdfs.security;

import com.google.common.base.Joiner;
import com.google.common.net.HostAndPort;
import io.froe.hdfs.config.HdfsDaemonSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.process.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import javax.servlet.Filter;
import javax.servlet.FilterChain;
import javax.servlet.FilterConfig;
import javax.servlet.ServletException;
import javax.servlet.ServletRequest;
import javax.servlet.ServletResponse;
import javax.servlet.http.HttpServletRequest;
import javax.servlet.http.HttpServletResponse;
import javax.servlet.http.HttpServletResponseWrapper;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.http.FilterContainer;
import org.apache.hadoop.http.FilterInitializer;

/**
 * Leads from the page of an HDFS daemon to the status page, and bounds the labels of its metrics.
 */
public final class WebPageFilter extends FilterInitializer implements Filter {
  private static final String PAGES_KEY = "froe.status-pages";
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** A port with TLS answers this by closing the connection. */
  private static final String PROBE_REQUEST = "GET /health HTTP/1.0\r\n\r\n";

  /** Hadoop exports these changing values as labels, so each scrape would create new series. */
  private static final Pattern VALUE_LABEL =
      Pattern.compile(",(totalsynctimes|numopenconnectionsperuser)=\"(?:[^\"\\\\]++|\\\\.)*+\"");

  private List<URI> statusPages = List.of();

  /** Adds this filter behind those that {@code configuration} has, such as authentication. */
  public static void installFilter(Settings settings, Configuration configuration) {
    configuration.set(
        PAGES_KEY, Joiner.on(',').join(settings.get(HdfsDaemonSettings.STATUS_PAGES)));
    HdfsAuthorization.addFilterInitializer(configuration, WebPageFilter.class);
  }

  @Override
  public void initFilter(FilterContainer container, Configuration configuration) {
    container.addGlobalFilter(
        "froe-pages",
        WebPageFilter.class.getName(),
        Map.of(PAGES_KEY, configuration.get(PAGES_KEY, "")));
  }

  @Override
  public void init(FilterConfig config) {
    statusPages = HdfsDaemonSettings.parsePages(config.getInitParameter(PAGES_KEY));
  }

  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    switch (((HttpServletRequest) request).getRequestURI()) {
      case "/index.html" -> redirectToStatusPage((HttpServletResponse) response);
      case "/prom" -> {
        StringWriter metrics = new StringWriter();
        chain.doFilter(
            request,
            new HttpServletResponseWrapper((HttpServletResponse) response) {
              @Override
              public PrintWriter getWriter() {
                return new PrintWriter(metrics);
              }
            });
        // A refusal by the authentication filter writes no text.
        if (!metrics.getBuffer().isEmpty()) {
          response.getWriter().write(VALUE_LABEL.matcher(metrics.toString()).replaceAll(""));
        }
      }
      default -> chain.doFilter(request, response);
    }
  }

  @Override
  public void destroy() {}

  private void redirectToStatusPage(HttpServletResponse response) throws IOException {
    for (URI page : statusPages) {
      if (Ports.isAnswering(
          HostAndPort.fromString(page.getAuthority()), PROBE_REQUEST, PROBE_TIMEOUT)) {
        response.sendRedirect(page.toString());
        return;
      }
    }
    response.sendError(
        HttpServletResponse.SC_SERVICE_UNAVAILABLE,
        "No coordinator answers at "
            + HdfsDaemonSettings.STATUS_PAGES.key()
            + "="
            + statusPages
            + ". Open the page of a table server");
  }
}
