package io.froe.coordinator.version;

import io.froe.protocol.MemberVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reaches the members that have no session: the coordinators and the HDFS daemons. Never blocks.
 */
public interface MemberProber {
  /** For a cluster without such members. */
  MemberProber NONE = () -> CompletableFuture.completedFuture(List.of());

  /**
   * Returns what each member supports at a time after this call, and never fails. It also passes a
   * finalized version on to the HDFS daemons.
   */
  CompletableFuture<List<MemberVersion>> probeMembers();
}
