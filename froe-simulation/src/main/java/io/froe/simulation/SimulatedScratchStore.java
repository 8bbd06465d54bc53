package io.froe.simulation;

import com.google.common.collect.Comparators;
import io.froe.runtime.filestore.ScratchStore;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The scratch files of one process, in memory. Without a process it is thread-safe. */
public final class SimulatedScratchStore implements ScratchStore {
  private static final Duration DELAY_STEP = Duration.ofMillis(500);

  private final @Nullable SimulatedProcess process;
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile boolean isFull;
  private Duration delay = Duration.ZERO;
  private double errorProbability;
  private double corruptionProbability;

  public SimulatedScratchStore(SimulatedProcess process) {
    this.process = process;
  }

  /** Creates a store without latency, which needs no simulation. */
  public SimulatedScratchStore() {
    this.process = null;
  }

  /** Returns the total size of the files that have not been deleted. */
  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** While full, every append fails. */
  public void setFull(boolean isDiskFull) {
    isFull = isDiskFull;
  }

  /** Adds {@code delay} to every call. A lower value also shortens the calls in progress. */
  public void setDelay(Duration delay) {
    this.delay = delay;
  }

  /** Fails this fraction of all calls. */
  public void setErrorProbability(double probability) {
    errorProbability = probability;
  }

  /** Flips one bit in this fraction of all reads. */
  public void setCorruptionProbability(double probability) {
    corruptionProbability = probability;
  }

  @Override
  public ScratchFile createFile() throws IOException {
    accessDisk();
    return new MemoryFile();
  }

  private void accessDisk() throws IOException {
    if (process != null) {
      process.enterBlockingCall();
      Simulation simulation = process.getSimulation();
      if (simulation.drawBoolean(0.3)) {
        process.sleep(Duration.ofNanos(simulation.getRandom().nextLong(300_000)));
      }
      for (Duration elapsed = Duration.ZERO;
          elapsed.compareTo(delay) < 0;
          elapsed = elapsed.plus(DELAY_STEP)) {
        process.sleep(Comparators.min(DELAY_STEP, delay.minus(elapsed)));
      }
      if (simulation.drawBoolean(errorProbability)) {
        throw new IOException("injected failure of the scratch disk of process=" + process);
      }
    }
  }

  private final class MemoryFile implements ScratchFile {
    private final StoredFile content = new StoredFile(false);

    @Override
    public void append(byte[] bytes, int offset, int length) throws IOException {
      accessDisk();
      synchronized (this) {
        checkExists();
        if (isFull) {
          throw new IOException("No space left on device");
        }
        content.appendBytes(bytes, offset, length);
        usedBytes.addAndGet(length);
      }
    }

    @Override
    public void readFully(long position, byte[] buffer, int offset, int length) throws IOException {
      accessDisk();
      synchronized (this) {
        checkExists();
        if (position + length > content.writtenLength) {
          throw new EOFException("the scratch file ends before " + (position + length));
        }
        System.arraycopy(content.bytes, (int) position, buffer, offset, length);
      }
      if (process != null
          && length > 0
          && process.getSimulation().drawBoolean(corruptionProbability)) {
        buffer[offset + process.getSimulation().getRandom().nextInt(length)] ^= 0x10;
      }
    }

    @Override
    public synchronized void delete() {
      if (!content.isDeleted) {
        content.isDeleted = true;
        usedBytes.addAndGet(-content.writtenLength);
      }
    }

    private void checkExists() throws IOException {
      if (content.isDeleted) {
        throw new IOException("the scratch file was deleted");
      }
    }
  }
}
