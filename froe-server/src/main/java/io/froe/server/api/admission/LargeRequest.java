package io.froe.server.api.admission;

import com.google.common.io.ByteStreams;
import com.google.common.io.Closeables;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Message;
import io.froe.rpc.server.DetachableGzip;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.froe.runtime.memory.WorkPacer;
import io.froe.storage.edit.ApiLimits;
import io.froe.transport.Refusals;
import io.grpc.Context;
import io.grpc.Detachable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.Status;
import io.grpc.StatusException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The unparsed bytes of one request, and the memory that is reserved for it. Not thread-safe. */
final class LargeRequest implements Closeable, RequestReservation {
  /** A larger request would occupy a network thread for over 10 ms. */
  static final int MAX_INLINE_BYTES = 1 << 20;

  private static final int MAX_INLINE_OBJECT_BYTES = 8 << 20;

  /** What a batch may take on a network thread without a reservation. */
  private static final int UNRESERVED_BYTES = 2 << 20;

  private static final int INFLATION_STEP_BYTES = 16 << 10;

  /** Longer than that of reads, because one thread applies batches with less CPU than several. */
  private static final Duration TIME_SLICE = Duration.ofMillis(10);

  /** A larger batch would delay the reads on its network thread by over a millisecond. */
  private static final int MAX_SHORT_REQUEST_BYTES = 32 << 10;

  /** A write is at once a parsed message, an edit, an entry and a log record. */
  private static final int COPY_COUNT = 4;

  /**
   * What one request may take: serialized, and as objects besides those bytes.
   *
   * @param isBatch whether the handler applies the request at once, or puts it in a queue that has
   *     a budget of its own
   */
  record Limits(
      Environment environment,
      MemoryPool memory,
      boolean isBatch,
      long maxSerializedBytes,
      long maxObjectBytes) {}

  private final Limits limits;
  private MemoryBudget budget;
  private boolean isOrdinaryBatch;
  private long requiredBytes;
  private long reservedBytes;
  private InputStream content = InputStream.nullInputStream();
  private @Nullable InputStream compressedContent;
  private ByteString inflatedContent = ByteString.EMPTY;
  private int serializedBytes;
  private long objectBytes = -1;

  LargeRequest(Limits limits) {
    this.limits = limits;
    budget = limits.memory.getBudget(MemoryUse.REQUESTS);
  }

  /** Takes over the bytes of {@code stream}, which gRPC closes when this returns. */
  void takeContent(InputStream stream) throws StatusException, IOException {
    if (stream instanceof KnownLength && stream.markSupported()) {
      // Long calls can fill the other budget, which must not stop the ingestion.
      isOrdinaryBatch = limits.isBatch && stream.available() <= MAX_INLINE_BYTES;
      if (isOrdinaryBatch) {
        budget = limits.memory.getBudget(MemoryUse.BATCHES);
      }
      addSerializedBytes(stream.available());
      content = stream instanceof Detachable detachable ? detachable.detach() : stream;
      return;
    }
    compressedContent = DetachableGzip.detachStream(stream);
    inflateContent(() -> serializedBytes <= MAX_INLINE_BYTES && hasTimeSlice());
  }

  /** A compressed message shows its size only as it is inflated. */
  private void inflateContent(BooleanSupplier mayContinue) throws StatusException, IOException {
    while (compressedContent != null && mayContinue.getAsBoolean()) {
      ByteString part =
          ByteString.readFrom(ByteStreams.limit(compressedContent, INFLATION_STEP_BYTES));
      addSerializedBytes(part.size());
      inflatedContent = inflatedContent.concat(part);
      if (part.size() < INFLATION_STEP_BYTES) {
        InputStream wholeContent = inflatedContent.newInput();
        closeContent();
        content = wholeContent;
      }
    }
  }

  /** Returns whether the request is small enough to be handled on a network thread. */
  boolean isInline() {
    return compressedContent == null
        && serializedBytes <= MAX_INLINE_BYTES
        && objectBytes <= MAX_INLINE_OBJECT_BYTES;
  }

  boolean fitsTimeSlice() {
    return serializedBytes <= MAX_SHORT_REQUEST_BYTES && hasTimeSlice();
  }

  private boolean hasTimeSlice() {
    return limits.environment.hasTimeSlice(TIME_SLICE);
  }

  /** Reserves all memory of a request that must wait for a thread, or returns false. */
  boolean tryReserveForQueue() {
    if (!budget.tryReserveBytes(requiredBytes - reservedBytes)) {
      return false;
    }
    reservedBytes = requiredBytes;
    return true;
  }

  /** Returns whether the request needs its memory only until its handler returns. */
  boolean isOrdinaryBatch() {
    return isOrdinaryBatch;
  }

  /** Reserves the memory of the parsed request, unless that is done. */
  void reserveObjects(PrototypeMarshaller<?> marshaller) throws StatusException, IOException {
    if (objectBytes >= 0) {
      return;
    }
    inflateContent(() -> true);
    long maxObjectBytes =
        Math.min(
            limits.maxObjectBytes, budget.getMaxBytes() + getUnreservedBytes() - requiredBytes);
    Descriptor type = ((Message) marshaller.getMessagePrototype()).getDescriptorForType();
    content.mark(Integer.MAX_VALUE);
    objectBytes = ParsedSize.estimateBytes(content, type, maxObjectBytes);
    content.reset();
    if (objectBytes > maxObjectBytes) {
      throw Status.INVALID_ARGUMENT
          .withDescription(
              String.format(
                  "the request has too many mutations, keys or other elements: they need over"
                      + " maxParsedBytes=%d at this server.memory; send at most %d mutations, and"
                      + " fewer if their row keys are long",
                  maxObjectBytes, ApiLimits.MAX_MUTATION_COUNT))
          .asException();
    }
    reserveBytes(objectBytes);
  }

  <Q> Q parseMessage(PrototypeMarshaller<Q> marshaller) throws StatusException, IOException {
    reserveObjects(marshaller);
    WorkPacer pacer = limits.memory.getPacer();
    if (!isInline() && pacer.isCostly(requiredBytes)) {
      if (!pacer.awaitTurn(Context.current()::isCancelled)) {
        throw Status.CANCELLED.asException();
      }
      pacer.chargeBytes(requiredBytes);
    }
    return marshaller.parse(content);
  }

  /** Frees the unparsed bytes. */
  void closeContent() {
    Closeables.closeQuietly(compressedContent);
    compressedContent = null;
    inflatedContent = ByteString.EMPTY;
    Closeables.closeQuietly(content);
    content = InputStream.nullInputStream();
  }

  @Override
  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  @Override
  public synchronized boolean isBudgetLow() {
    return budget.getUsedBytes() - reservedBytes > MAX_HELD_FRACTION * budget.getLimitBytes();
  }

  @Override
  public synchronized void releaseMemory() {
    budget.releaseBytes(reservedBytes);
    reservedBytes = 0;
  }

  @Override
  public void close() {
    closeContent();
    releaseMemory();
  }

  private void addSerializedBytes(int byteCount) throws StatusException {
    serializedBytes += byteCount;
    if (serializedBytes > limits.maxSerializedBytes) {
      throw Refusals.createTooLarge(limits.maxSerializedBytes).asException();
    }
    reserveBytes((long) COPY_COUNT * byteCount);
  }

  private long getUnreservedBytes() {
    return isOrdinaryBatch ? UNRESERVED_BYTES : 0;
  }

  private void reserveBytes(long addedBytes) throws StatusException {
    requiredBytes += addedBytes;
    long byteCount = Math.max(0, requiredBytes - getUnreservedBytes()) - reservedBytes;
    if (byteCount <= 0) {
      return;
    }
    if (!budget.tryReserveBytes(byteCount)) {
      throw Refusals.createOverloaded(budget + " and lacks requiredBytes=" + byteCount)
          .asException();
    }
    reservedBytes += byteCount;
  }
}
