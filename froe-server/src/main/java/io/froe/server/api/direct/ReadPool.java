package io.froe.server.api.direct;

import io.froe.protocol.RangeResponse;
import io.froe.runtime.Environment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/** Threads for requests that must read files, with a bounded queue. Thread-safe. */
final class ReadPool {
  private final Environment environment;
  private final String name;
  private final Executor executor;
  private final int maxTaskCount;
  private final AtomicInteger taskCount = new AtomicInteger();

  ReadPool(Environment environment, String name, int threadCount, int maxQueuedCount) {
    this.environment = environment;
    this.name = name;
    executor = environment.createExecutor(name, threadCount);
    maxTaskCount = threadCount + maxQueuedCount;
  }

  CompletableFuture<RangeResponse> submitTask(Supplier<CompletableFuture<RangeResponse>> task) {
    if (taskCount.incrementAndGet() > maxTaskCount) {
      taskCount.decrementAndGet();
      environment.reachProbe("api.read-queue-full");
      return CompletableFuture.completedFuture(
          Rejections.createResponse(
              Rejections.createUnavailable(
                  "the server is overloaded: pool=" + name + " has taskCount=" + maxTaskCount)));
    }
    return Environment.submitTask(
            executor,
            () -> {
              try {
                return task.get();
              } finally {
                taskCount.decrementAndGet();
              }
            })
        .thenCompose(Function.identity());
  }
}
