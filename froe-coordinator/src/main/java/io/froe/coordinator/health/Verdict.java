package io.froe.coordinator.health;

/**
 * One decision of the {@link HealthView}.
 *
 * @param incarnation the server to fence; 0 for other actions
 */
record Verdict(Action action, NodeId node, long incarnation, Finding finding) {
  enum Action {
    SUSPECT,
    EVICT,
    FENCE,
    READMIT
  }
}
