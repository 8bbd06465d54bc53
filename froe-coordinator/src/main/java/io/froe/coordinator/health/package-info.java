/**
 * The view of health: combines the evidence of all servers into verdicts on servers and DataNodes,
 * and acts on them. Verdicts decide when to fence or evict, and never affect safety (I1).
 */
package io.froe.coordinator.health;
