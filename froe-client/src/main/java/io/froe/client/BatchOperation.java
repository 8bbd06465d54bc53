package io.froe.client;

import com.google.bigtable.v2.MutateRowsRequest;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * All attempts of one bulk write of Google's Java client.
 *
 * <p>The library reports {@code cancel(false)} only to the operation's tracer, so this becomes one
 * of that tracer's children. The library drops a cancellation that meets the end of an attempt or
 * the start of a retry. So an entry that can be retried stays in {@link OpenBatchEntries} until it
 * has succeeded or the operation has ended. Thread-safe.
 */
final class BatchOperation implements InvocationHandler {
  /** The private list of the library's {@code CompositeTracer}, and the type of its elements. */
  private record ChildrenField(Field field, Class<?> tracerInterface) {}

  private static final ClassValue<Optional<ChildrenField>> CHILDREN_FIELDS =
      new ClassValue<>() {
        @Override
        protected Optional<ChildrenField> computeValue(Class<?> tracerClass) {
          return findChildrenField(tracerClass);
        }
      };

  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
  private final CompletableFuture<Void> end = new CompletableFuture<>();

  // Both are set once, when the first attempt has failed. A retry has copies of the entries.
  private volatile Map<MutateRowsRequest.Entry, CompletableFuture<Void>> endsByEntry = Map.of();
  private volatile @Nullable CompletableFuture<Void> retryConflictsEnd;

  private BatchOperation() {}

  /**
   * Returns the operation of {@code tracer}, or null if its class is not known. The first call must
   * precede the return of the operation's future, as that from its first attempt does.
   */
  static @Nullable BatchOperation attachToTracer(Object tracer) {
    ChildrenField childrenField = CHILDREN_FIELDS.get(tracer.getClass()).orElse(null);
    if (childrenField == null) {
      return null;
    }
    try {
      List<Object> children = new ArrayList<>((List<?>) childrenField.field().get(tracer));
      for (Object child : children) {
        if (Proxy.isProxyClass(child.getClass())
            && Proxy.getInvocationHandler(child) instanceof BatchOperation operation) {
          return operation;
        }
      }
      BatchOperation operation = new BatchOperation();
      children.add(0, createProxy(childrenField.tracerInterface(), operation));
      childrenField.field().set(tracer, List.copyOf(children));
      return operation;
    } catch (IllegalAccessException | IllegalArgumentException unwritableField) {
      return null;
    }
  }

  /** Runs {@code listener} before the program's {@code cancel} returns, or now if it has. */
  void addCancellationListener(Runnable listener) {
    cancellation.thenRun(listener);
  }

  /** Returns a future that completes when an attempt with {@code request} may be sent. */
  CompletableFuture<Void> startAttempt(MutateRowsRequest request, OpenBatchEntries openEntries) {
    CompletableFuture<Void> conflictsEnd = retryConflictsEnd;
    if (conflictsEnd == null) {
      return openEntries.awaitConflicts(request);
    }
    Set<MutateRowsRequest.Entry> retriedEntries = new HashSet<>(request.getEntriesList());
    endsByEntry.forEach(
        (entry, entryEnd) -> {
          if (!retriedEntries.contains(entry)) {
            entryEnd.complete(null);
          }
        });
    return conflictsEnd;
  }

  /** Must be called before the library learns that the attempt with {@code request} has ended. */
  void endAttempt(MutateRowsRequest request, BitSet appliedIndexes, OpenBatchEntries openEntries) {
    if (retryConflictsEnd != null || end.isDone()) {
      return;
    }
    // The library can also repeat an applied entry, but its token keeps that from taking effect.
    MutateRowsRequest.Builder failedEntries = request.toBuilder().clearEntries();
    Map<MutateRowsRequest.Entry, CompletableFuture<Void>> ends = new HashMap<>();
    List<CompletableFuture<Void>> entryEnds = new ArrayList<>();
    for (int index = 0; index < request.getEntriesCount(); index++) {
      if (!appliedIndexes.get(index)) {
        MutateRowsRequest.Entry entry = request.getEntries(index);
        failedEntries.addEntries(entry);
        entryEnds.add(ends.computeIfAbsent(entry, unused -> new CompletableFuture<>()));
      }
    }
    if (!ends.isEmpty()) {
      endsByEntry = ends;
      retryConflictsEnd = openEntries.addBatch(failedEntries.build(), entryEnds);
      end.thenRun(() -> entryEnds.forEach(entryEnd -> entryEnd.complete(null)));
    }
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments) {
    switch (method.getName()) {
      case "operationCancelled" -> {
        cancellation.complete(null);
        end.complete(null);
      }
      case "operationSucceeded", "operationFailed" -> end.complete(null);
      case "inScope" -> {
        return createProxy(method.getReturnType(), this);
      }
      case "equals" -> {
        return arguments != null && proxy == arguments[0];
      }
      case "hashCode" -> {
        return System.identityHashCode(proxy);
      }
      case "toString" -> {
        return toString();
      }
      default -> {}
    }
    return null;
  }

  private static Object createProxy(Class<?> type, BatchOperation operation) {
    return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, operation);
  }

  private static Optional<ChildrenField> findChildrenField(Class<?> tracerClass) {
    try {
      Field field = tracerClass.getDeclaredField("children");
      if (field.getGenericType() instanceof ParameterizedType listType
          && listType.getRawType() == List.class
          && listType.getActualTypeArguments()[0] instanceof Class<?> tracerInterface
          && field.trySetAccessible()) {
        tracerInterface.getMethod("operationCancelled");
        tracerInterface.getMethod("operationSucceeded");
        tracerInterface.getMethod("operationFailed", Throwable.class);
        return Optional.of(new ChildrenField(field, tracerInterface));
      }
      return Optional.empty();
    } catch (NoSuchFieldException | NoSuchMethodException unknownClass) {
      return Optional.empty();
    }
  }
}
