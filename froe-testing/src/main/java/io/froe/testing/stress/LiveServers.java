package io.froe.testing.stress;

import io.froe.cli.admin.AdminClient;
import io.froe.protocol.ServerState;
import io.froe.protocol.ServerStatus;
import java.util.List;

/** The server processes that the coordinator counts as live at one moment. */
public record LiveServers(List<String> names) {
  public static LiveServers listServers(AdminClient admin) {
    return new LiveServers(
        admin.listServers().stream()
            .filter(server -> server.getState() == ServerState.LIVE)
            .map(ServerStatus::getAddress)
            .map(address -> address.getName() + " incarnation=" + address.getIncarnation())
            .toList());
  }

  /** Returns those that have since exited or were fenced. */
  public List<String> listLostServers(AdminClient admin) {
    List<String> currentNames = listServers(admin).names;
    return names.stream().filter(name -> !currentNames.contains(name)).toList();
  }
}
