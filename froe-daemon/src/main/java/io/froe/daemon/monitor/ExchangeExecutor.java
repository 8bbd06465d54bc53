package io.froe.daemon.monitor;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.froe.rpc.server.security.AnonymousConnections;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;

/**
 * Runs the exchanges of the JDK's HTTP server, with separate shares of threads for callers with and
 * without a role. That server takes a thread from a request's first byte on, so stalled callers
 * would otherwise block a load balancer's checks. Thread-safe.
 */
final class ExchangeExecutor implements Executor {
  private static final int MAX_ANONYMOUS_COUNT = 128;
  private static final int MAX_ADMITTED_COUNT = 4 * StatusPage.MAX_CALL_COUNT;
  private static final ThreadLocal<Exchange> CURRENT_EXCHANGE = new ThreadLocal<>();

  private final AnonymousConnections anonymousConnections =
      new AnonymousConnections(MAX_ANONYMOUS_COUNT);
  private final Semaphore admissionPermits = new Semaphore(MAX_ADMITTED_COUNT);

  /** The two shares bound the threads, since an evicted exchange ends at once. */
  private final Executor threads =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("froe-http-%d").setDaemon(true).build());

  @Override
  public void execute(Runnable task) {
    threads.execute(new Exchange(task));
  }

  /** Counts the exchange of the calling thread against {@code host}. */
  void setCallerHost(String host) {
    Exchange exchange = CURRENT_EXCHANGE.get();
    exchange.entry.removeConnection();
    exchange.entry = exchange.addEntry(host);
  }

  /** Moves the exchange of the calling thread to the share of callers with a role, unless full. */
  boolean tryAdmitCaller() {
    Exchange exchange = CURRENT_EXCHANGE.get();
    exchange.isAdmitted = admissionPermits.tryAcquire();
    if (exchange.isAdmitted) {
      exchange.entry.removeConnection();
    }
    return exchange.isAdmitted;
  }

  private final class Exchange implements Runnable {
    private final FutureTask<Void> task;
    AnonymousConnections.Entry entry;
    boolean isAdmitted;

    Exchange(Runnable serverTask) {
      task = new FutureTask<>(serverTask, null);
      entry = addEntry("");
    }

    /** An interrupt closes the socket. The server's timer closes that of a task that never ran. */
    AnonymousConnections.Entry addEntry(String host) {
      return anonymousConnections.addConnection(host, () -> task.cancel(true));
    }

    @Override
    public void run() {
      CURRENT_EXCHANGE.set(this);
      task.run();
      CURRENT_EXCHANGE.remove();
      entry.removeConnection();
      if (isAdmitted) {
        admissionPermits.release();
      }
    }
  }
}
