package io.froe.testing.history;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.Closer;
import io.froe.protocol.ServerList;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Everything that the clients of one run sent and got back, and the faults. Thread-safe. */
public final class History implements Closeable {
  private static final int MAX_VIOLATIONS = 100;

  /** Each partition is an open file during the check. */
  private static final int MAX_PARTITION_COUNT = 512;

  private record Spill(Path directory, OperationFile file, int partitionSize) {}

  private final List<Operation> operations = new ArrayList<>();
  private final List<Outage> outages = new ArrayList<>();
  private final List<ServerListing> listings = new ArrayList<>();
  private final List<FaultInterval> faults = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final Map<Violation.Kind, Long> violationCountsByKind =
      new EnumMap<>(Violation.Kind.class);
  private @Nullable Spill spill;

  /**
   * Keeps the operations in a temporary file in {@code directory}, until {@link #close}. Must
   * precede the first operation. A check then loads about {@code partitionSize} at a time.
   */
  public synchronized void spillOperations(Path directory, int partitionSize) throws IOException {
    checkState(spill == null && operations.isEmpty(), "the history has started");
    spill = new Spill(directory, new OperationFile(directory), partitionSize);
  }

  /** Records why a request failed. Only the first hundred are kept. */
  public synchronized void addFailure(String description) {
    if (failures.size() < MAX_VIOLATIONS) {
      failures.add(description);
    }
  }

  public synchronized List<String> getFailures() {
    return List.copyOf(failures);
  }

  public synchronized void addOperation(Operation operation) {
    if (spill == null) {
      operations.add(operation);
    } else {
      spill.file.addOperation(operation);
    }
  }

  public synchronized void addOutage(Outage outage) {
    outages.add(outage);
  }

  public synchronized void addListing(ServerListing listing) {
    ServerList servers = FencingChecker.retainCheckedFields(listing.servers());
    ServerList previous =
        listings.isEmpty() ? servers : listings.get(listings.size() - 1).servers();
    // Ten listings a second of hundreds of servers would otherwise fill the heap.
    listings.add(
        new ServerListing(
            listing.startNanos(),
            listing.endNanos(),
            servers.equals(previous) ? previous : servers));
  }

  public synchronized void addFault(FaultInterval fault) {
    faults.add(fault);
  }

  /** Records a violation that needs no search. Only the first hundred of each kind are kept. */
  public synchronized void addViolation(Violation.Kind kind, String description) {
    if (violationCountsByKind.merge(kind, 1L, Long::sum) <= MAX_VIOLATIONS) {
      violations.add(new Violation(kind, description));
    }
  }

  public synchronized List<Operation> getOperations() {
    return spill == null ? List.copyOf(operations) : spill.file.readOperations();
  }

  /** Passes each operation once, in a list that has all operations of its row, in their order. */
  synchronized void forEachPartition(Consumer<List<Operation>> consumer) {
    if (spill == null) {
      consumer.accept(getOperations());
      return;
    }
    long partitionCount =
        Math.min(MAX_PARTITION_COUNT, 1 + spill.file.getOperationCount() / spill.partitionSize);
    List<OperationFile> partitions = new ArrayList<>();
    try (Closer closer = Closer.create()) {
      while (partitions.size() < partitionCount) {
        partitions.add(closer.register(new OperationFile(spill.directory)));
      }
      spill.file.forEachOperation(
          operation -> {
            long hash = RowState.mixBits(operation.row().hashCode());
            partitions.get(Math.floorMod(hash, partitions.size())).addOperation(operation);
          });
      partitions.forEach(partition -> consumer.accept(partition.readOperations()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void forEachOperation(Consumer<Operation> consumer) {
    if (spill == null) {
      operations.forEach(consumer);
    } else {
      spill.file.forEachOperation(consumer);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (spill != null) {
      spill.file.close();
    }
  }

  public synchronized List<Outage> getOutages() {
    return List.copyOf(outages);
  }

  public synchronized List<ServerListing> getListings() {
    return List.copyOf(listings);
  }

  public synchronized List<FaultInterval> getFaults() {
    return List.copyOf(faults);
  }

  public synchronized List<Violation> getViolations() {
    return List.copyOf(violations);
  }

  /** Writes the faults, the outages and one line for each operation, for other tools. */
  public void writeToFile(Path file) throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.write("# froe-history version=1\n");
      for (FaultInterval fault : getFaults()) {
        writer.write("# " + fault + "\n");
      }
      for (Outage outage : getOutages()) {
        writer.write("# " + outage + "\n");
      }
      forEachOperation(
          operation -> {
            try {
              writer.write(operation.formatLine() + "\n");
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }
  }
}
