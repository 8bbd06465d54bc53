package io.froe.cli.cluster;

/**
 * The state of a node's process.
 *
 * @param pid the id of its latest process, or 0 if it has never run
 * @param running true for a paused process too
 * @param leader true for the active coordinator, and for the active NameNode of a pair
 */
public record NodeStatus(Node node, long pid, boolean running, boolean leader) {}
