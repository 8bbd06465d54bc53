package io.froe.daemon.host;

import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import io.froe.daemon.config.Role;
import io.froe.hdfs.journalnode.DeclarationFile;
import io.froe.hdfs.journalnode.JournalNodeClient;
import io.froe.protocol.JournalDeclaration;
import io.froe.protocol.JournalState;
import io.froe.protocol.LostHostReport;
import io.froe.protocol.LostNode;
import io.froe.runtime.Environment;
import io.froe.runtime.process.Ports;
import io.grpc.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Declares JournalNodes lost at the others. It needs no NameNode. Thread-safe; it blocks. */
record JournalDeclarer(
    Environment environment, Executor executor, List<JournalNodeClient> members) {
  /** Reports the selected JournalNodes, and declares those in {@code confirmedIds}. */
  synchronized LostHostReport declareNodes(HostSelection hosts, Set<String> confirmedIds)
      throws IOException {
    LostHostReport.Builder report = LostHostReport.newBuilder();
    List<JournalNodeClient> selected =
        members.stream()
            .filter(
                member ->
                    hosts.selectNode(
                        member.getEndpoint(),
                        HostAndPort.fromString(member.getEndpoint()).getHost()))
            .toList();
    if (selected.isEmpty()) {
      return report.build();
    }
    Map<JournalNodeClient, JournalState> states = fetchStates();
    Set<String> declaredEndpoints = findDeclaredEndpoints(states);
    List<JournalDeclaration> declarations = new ArrayList<>();
    for (JournalNodeClient member : selected) {
      String endpoint = member.getEndpoint();
      if (states.containsKey(member)) {
        report.addRunningNodes(Role.JOURNALNODE + " " + endpoint);
        continue;
      }
      if (!declaredEndpoints.contains(endpoint)) {
        checkSurvivors(states.keySet(), declaredEndpoints);
      }
      boolean isNew = confirmedIds.contains(endpoint) && !declaredEndpoints.contains(endpoint);
      if (isNew) {
        declarations.add(
            JournalDeclaration.newBuilder()
                .setId(environment.nextRandomLong())
                .setEndpoint(endpoint)
                .build());
      }
      report.addNodes(
          LostNode.newBuilder()
              .setRole(Role.JOURNALNODE.toString())
              .setAddress(endpoint)
              .setId(endpoint)
              .setIsDeclared(isNew || declaredEndpoints.contains(endpoint)));
    }
    if (!declarations.isEmpty()) {
      for (JournalNodeClient survivor : states.keySet()) {
        survivor.addDeclarations(declarations);
      }
    }
    return report.build();
  }

  /** Returns the states of the members that respond. */
  private Map<JournalNodeClient, JournalState> fetchStates() throws IOException {
    List<CompletableFuture<JournalState>> calls =
        members.stream()
            .map(member -> Environment.submitTask(executor, () -> fetchStatus(member)))
            .toList();
    Map<JournalNodeClient, JournalState> states = new LinkedHashMap<>();
    for (int index = 0; index < members.size(); index++) {
      states.put(members.get(index), environment.await(calls.get(index)));
    }
    states.values().removeIf(state -> state.getProcessId().isEmpty());
    return states;
  }

  /** Hadoop's client would wait twice as long for a silent host. */
  private static JournalState fetchStatus(JournalNodeClient member) {
    return Ports.isListening(HostAndPort.fromString(member.getEndpoint()))
        ? member.fetchStatus()
        : JournalState.getDefaultInstance();
  }

  private static Set<String> findDeclaredEndpoints(Map<JournalNodeClient, JournalState> states) {
    return DeclarationFile.getLostEndpoints(
        states.values().stream().flatMap(state -> state.getDeclarationsList().stream()).toList());
  }

  /** Throws unless the formatted journals include a replica of each acknowledged edit. */
  static void checkFormattedMajority(Map<String, JournalState> statesByEndpoint, int memberCount) {
    Set<String> formattedEndpoints =
        Maps.filterValues(statesByEndpoint, state -> !state.getClusterId().isEmpty()).keySet();
    if (2 * formattedEndpoints.size() <= memberCount) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "only journalNodes=%s of memberCount=%d respond with a journal, so acknowledged edits may have no other copy. Start a majority with their disks first"
                  .formatted(formattedEndpoints, memberCount))
          .asRuntimeException();
    }
  }

  private void checkSurvivors(Set<JournalNodeClient> responders, Set<String> declaredEndpoints)
      throws IOException {
    List<JournalNodeClient> survivors =
        responders.stream()
            .filter(member -> !declaredEndpoints.contains(member.getEndpoint()))
            .toList();
    Map<String, JournalState> statesByEndpoint = new LinkedHashMap<>();
    for (JournalNodeClient survivor : survivors) {
      statesByEndpoint.put(survivor.getEndpoint(), survivor.readState());
    }
    checkFormattedMajority(statesByEndpoint, members.size());
    if (survivors.stream().noneMatch(JournalNodeClient::isFinalized)) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "the JournalNodes have clusterVersion=5, which has no declarations: start the remaining ones once with journalnode.trust-unverified-disk=true")
          .asRuntimeException();
    }
  }
}
