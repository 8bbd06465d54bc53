package io.froe.server.api.admission;

import com.google.protobuf.Message;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.transport.Refusals;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.StatusException;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A request that was parsed without a reservation, and needs one while its call retains it.
 *
 * @param heapBytes can be a hundred times the serialized size
 */
record SmallRequest(Object message, long heapBytes, MemoryBudget budget) {
  /** The limit of open calls bounds the sum of such requests. */
  private static final int MAX_UNRESERVED_BYTES = 2 << 10;

  /** The heap of unknown fields, relative to their serialized size. */
  private static final int MAX_EXPANSION = 200;

  /** One part in this many of the budget's maximum is available beyond its current limit. */
  private static final int RESERVE_DIVISOR = 16;

  /** Returns a {@link SmallRequest}, or its message if that needs no reservation. */
  static Object parseRequest(InputStream stream, PrototypeMarshaller<?> parser, MemoryBudget budget)
      throws IOException {
    long serializedBytes = stream.available();
    Message prototype = (Message) parser.getMessagePrototype();
    long heapBytes;
    stream.mark(Integer.MAX_VALUE);
    try {
      heapBytes =
          serializedBytes
              + ParsedSize.estimateBytes(stream, prototype.getDescriptorForType(), Long.MAX_VALUE);
    } catch (IOException e) {
      // The parser decides whether the request is valid.
      heapBytes = MAX_EXPANSION * serializedBytes;
    }
    stream.reset();
    Object message = parser.parse(stream);
    return heapBytes <= MAX_UNRESERVED_BYTES
        ? message
        : new SmallRequest(message, heapBytes, budget);
  }

  /**
   * Reserves the memory. The reserve admits reads while memtables fill the pool. Writes wait then,
   * so they get only half of it.
   */
  RequestReservation reserveMemory(boolean isReadOnly) throws StatusException {
    long reserveBytes = getReadReserveBytes(budget) / (isReadOnly ? 1 : 2);
    if (budget.getUsedBytes() > budget.getLimitBytes() + reserveBytes) {
      throw Refusals.createOverloaded("open requests exceed " + budget).asException();
    }
    budget.addUsedBytes(heapBytes);
    return new Reservation(budget, new AtomicLong(heapBytes));
  }

  private static long getReadReserveBytes(MemoryBudget budget) {
    return budget.getMaxBytes() / RESERVE_DIVISOR;
  }

  /** Does not refer to the message, which its call may no longer need. */
  private record Reservation(MemoryBudget budget, AtomicLong byteCount)
      implements RequestReservation {
    @Override
    public long getReservedBytes() {
      return byteCount.get();
    }

    @Override
    public boolean isBudgetLow() {
      return budget.getUsedBytes() - byteCount.get()
          > MAX_HELD_FRACTION * (budget.getLimitBytes() + getReadReserveBytes(budget));
    }

    @Override
    public void releaseMemory() {
      budget.releaseBytes(byteCount.getAndSet(0));
    }
  }
}
