package io.froe.rpc.server.security;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Bounds the connections of one port whose callers have shown no credential yet.
 *
 * <p>Every connection starts without one, so refusing new connections would exclude valid callers.
 * Instead, the host with the largest total weight loses its oldest connection. Thread-safe.
 */
public final class AnonymousConnections {
  /** The limit of a gRPC request that needs no role. A health check has only a service's name. */
  public static final int MAX_REQUEST_BYTES = 256;

  private final int maxTotalWeight;

  // Guarded by this.
  private final SetMultimap<String, Entry> entriesByHost = LinkedHashMultimap.create();
  private final Multiset<String> weightsByHost = HashMultiset.create();

  public AnonymousConnections(int maxTotalWeight) {
    this.maxTotalWeight = maxTotalWeight;
  }

  /** Adds a connection of weight 1. {@code closer} runs on any thread, and must not block. */
  public Entry addConnection(String host, Runnable closer) {
    Entry entry = new Entry(host, closer);
    synchronized (this) {
      entriesByHost.put(host, entry);
    }
    entry.setWeight(1);
    return entry;
  }

  /** Returns the entries that the caller must close. */
  private synchronized List<Entry> updateWeight(Entry entry, int weight) {
    List<Entry> evictedEntries = new ArrayList<>(0);
    if (entriesByHost.containsEntry(entry.host, entry)) {
      weightsByHost.setCount(entry.host, weightsByHost.count(entry.host) + weight - entry.weight);
      entry.weight = weight;
    }
    while (weightsByHost.size() > maxTotalWeight) {
      String host =
          Collections.max(entriesByHost.keySet(), Comparator.comparingInt(weightsByHost::count));
      Entry oldest = entriesByHost.get(host).iterator().next();
      removeEntry(oldest);
      evictedEntries.add(oldest);
    }
    return evictedEntries;
  }

  private synchronized void removeEntry(Entry entry) {
    if (entriesByHost.remove(entry.host, entry)) {
      weightsByHost.remove(entry.host, entry.weight);
    }
  }

  /** One connection. */
  public final class Entry {
    private final String host;
    private final Runnable closer;
    private int weight;

    private Entry(String host, Runnable closer) {
      this.host = host;
      this.closer = closer;
    }

    public void setWeight(int newWeight) {
      updateWeight(this, newWeight).forEach(evicted -> evicted.closer.run());
    }

    /** Stops counting the connection, because it has a role or is closed. */
    public void removeConnection() {
      removeEntry(this);
    }
  }
}
