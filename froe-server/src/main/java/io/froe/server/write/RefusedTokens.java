package io.froe.server.write;

import com.google.bigtable.v2.MutateRowsRequest;
import io.froe.storage.token.WriteToken;
import java.util.LinkedHashSet;
import java.util.Set;

/** The callers' tokens of the last refused entries that had a follower. Thread-safe. */
final class RefusedTokens {
  private static final int MAX_TOKEN_COUNT = 4096;

  private final Set<Long> digests = new LinkedHashSet<>();

  synchronized void addEntry(MutateRowsRequest.Entry entry) {
    if (!entry.getIdempotency().getToken().isEmpty()
        && digests.add(computeDigest(entry))
        && digests.size() > MAX_TOKEN_COUNT) {
      digests.remove(digests.iterator().next());
    }
  }

  synchronized boolean containsEntry(MutateRowsRequest.Entry entry) {
    return digests.contains(computeDigest(entry));
  }

  private static long computeDigest(MutateRowsRequest.Entry entry) {
    return WriteToken.fromExternal(
            entry.getIdempotency().getToken(), entry.getRowKey(), /* createdMicros= */ 0)
        .clientId();
  }
}
