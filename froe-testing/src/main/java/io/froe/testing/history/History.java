package io.froe.testing.history;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Everything that the clients of one run sent and got back, and the faults. Thread-safe. */
public final class History {
  private static final int MAX_VIOLATIONS = 100;

  private final List<Operation> operations = new ArrayList<>();
  private final List<Outage> outages = new ArrayList<>();
  private final List<ServerListing> listings = new ArrayList<>();
  private final List<FaultInterval> faults = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();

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
    operations.add(operation);
  }

  public synchronized void addOutage(Outage outage) {
    outages.add(outage);
  }

  public synchronized void addListing(ServerListing listing) {
    listings.add(listing);
  }

  public synchronized void addFault(FaultInterval fault) {
    faults.add(fault);
  }

  /** Records a violation that needs no search. Only the first hundred are kept. */
  public synchronized void addViolation(Violation.Kind kind, String description) {
    if (violations.size() < MAX_VIOLATIONS) {
      violations.add(new Violation(kind, description));
    }
  }

  public synchronized List<Operation> getOperations() {
    return List.copyOf(operations);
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
      for (Operation operation : getOperations()) {
        writer.write(operation.formatLine() + "\n");
      }
    }
  }
}
