package io.froe.coordinator.health;

/**
 * One decision of the {@link HealthView}.
 *
 * @param incarnation the server to fence; 0 for other actions
 * @param isProcessResponsive whether the fenced server still answers a peer
 */
record Verdict(
    Action action, NodeId node, long incarnation, Finding finding, boolean isProcessResponsive) {
  Verdict(Action action, NodeId node, long incarnation, Finding finding) {
    this(action, node, incarnation, finding, /* isProcessResponsive= */ false);
  }

  enum Action {
    SUSPECT,
    EVICT,
    FENCE,
    READMIT
  }
}
