package io.froe.cli.rolling;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.ConfigFiles;
import io.froe.daemon.config.Role;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.log.write.LogWriter;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the nodes of a cluster in their configuration files, and selects some of them. */
final class NodeSelection {
  private static final Pattern FILE_NAME = Pattern.compile("(([a-z]+)-[0-9]+)\\.properties");

  private record NodeFile(Path path, String name, Role role) {
    Settings readSettings() throws IOException {
      return role.applyDefaults(Settings.createFrom(ConfigFiles.readProperties(path)));
    }
  }

  private NodeSelection() {}

  /** Reads the output directory of {@code deploy}, or the directory of a local cluster. */
  static List<Node> readNodes(Path directory) throws IOException {
    List<Node> nodes = new ArrayList<>();
    for (NodeFile file : listNodeFiles(directory)) {
      nodes.add(readNode(file));
    }
    checkArgument(
        !Node.selectRole(nodes, Role.COORDINATOR).isEmpty(),
        "--dir %s has no coordinator's file; expected the directory of `deploy` or `cluster up`",
        directory);
    nodes.sort(
        Comparator.comparing(Node::role)
            .thenComparing(node -> node.name().length())
            .thenComparing(Node::name));
    return nodes;
  }

  /** Returns the nodes whose name, role, host or rack is among {@code selectors}. */
  static List<Node> selectNodes(List<Node> nodes, List<String> selectors) {
    for (String selector : selectors) {
      checkArgument(
          nodes.stream().anyMatch(node -> matchesNode(selector, node)),
          "'%s' is no node, role, host or rack of this cluster",
          selector);
    }
    return nodes.stream()
        .filter(node -> selectors.stream().anyMatch(selector -> matchesNode(selector, node)))
        .toList();
  }

  /** Refuses to omit a control node, because the restart of its peer would then be an outage. */
  static List<Node> omitNodes(List<Node> nodes, List<String> selectors) {
    List<Node> omittedNodes = selectNodes(nodes, selectors);
    for (Node node : omittedNodes) {
      checkArgument(
          node.role() == Role.SERVER || node.role() == Role.DATANODE,
          "--skip selects %s, which must run while its peers restart",
          node.name());
    }
    return nodes.stream().filter(node -> !omittedNodes.contains(node)).toList();
  }

  static List<String> listNames(List<Node> nodes) {
    return nodes.stream().map(Node::name).toList();
  }

  /** Returns the space that a DataNode needs for any data block or log file of this cluster. */
  static long readMinFreeBytes(Path directory) throws IOException {
    long minFreeBytes = 0;
    for (NodeFile file : listNodeFiles(directory)) {
      if (file.role == Role.SERVER || file.role == Role.COORDINATOR) {
        Settings settings = file.readSettings();
        minFreeBytes =
            Longs.max(
                minFreeBytes,
                settings.get(HdfsSettings.DATA_BLOCK_SIZE),
                LogWriter.computeMaxFileLength(settings));
      }
    }
    return minFreeBytes;
  }

  private static List<NodeFile> listNodeFiles(Path directory) throws IOException {
    List<NodeFile> files = new ArrayList<>();
    for (Path subdirectory : MoreFiles.listFiles(directory)) {
      if (Files.isDirectory(subdirectory)) {
        for (Path file : MoreFiles.listFiles(subdirectory)) {
          Matcher fileName = FILE_NAME.matcher(String.valueOf(file.getFileName()));
          if (fileName.matches()) {
            files.add(new NodeFile(file, fileName.group(1), Role.parseName(fileName.group(2))));
          }
        }
      }
    }
    return files;
  }

  private static Node readNode(NodeFile file) throws IOException {
    Settings settings = file.readSettings();
    return new Node(
        file.name,
        file.role,
        settings.get(RuntimeSettings.NODE_RACK),
        settings.get(RuntimeSettings.NODE_HOST),
        settings.get(RuntimeSettings.NODE_PORT),
        Path.of(settings.get(RuntimeSettings.NODE_DIRECTORY)));
  }

  private static boolean matchesNode(String selector, Node node) {
    return List.of(node.name(), node.role().toString(), node.host(), node.rack())
        .contains(selector);
  }
}
