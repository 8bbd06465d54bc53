package io.froe.testing.history;

import java.util.Set;

/**
 * An injected fault, from its injection to its repair, on the recorder's clock.
 *
 * @param injectedNanos when the last step of the injection was done
 * @param isTolerated P4 applies before the repair: a coordinator, a NameNode, a ZooKeeper quorum,
 *     three DataNodes and one replica of each block remain reachable
 * @param sparesOtherServers the ranges of servers outside {@code servers} have to keep serving
 * @param servers the names of the table servers that the fault hits
 */
public record FaultInterval(
    String name,
    long startNanos,
    long injectedNanos,
    long endNanos,
    boolean isTolerated,
    boolean sparesOtherServers,
    Set<String> servers) {}
