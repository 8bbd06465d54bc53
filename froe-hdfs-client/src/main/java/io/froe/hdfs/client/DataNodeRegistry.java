package io.froe.hdfs.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import io.froe.runtime.filestore.NodeIdentity;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.SafeModeAction;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/**
 * Keeps the last address of each DataNode UUID, which a restarted NameNode has forgotten, and the
 * operator's declarations that its disks are lost. Thread-safe; methods block.
 */
public final class DataNodeRegistry {
  /**
   * Has a directory for each UUID. It is outside {@link HdfsSettings#ROOT}, because several
   * clusters may share one HDFS. The suffix is the version of the format.
   */
  public static final String DIRECTORY = "/froe-datanodes-1";

  /** Has a directory for each declared UUID whose files its returned host still keeps. */
  private static final String KEPT_DIRECTORY = "/froe-kept-replicas-1";

  /** Has a directory for each pair of a DataNode's address and one of its data directories. */
  private static final String MOUNT_DIRECTORY = "/froe-mounts-1";

  /** The data port's address and the host name, separated by a space. */
  private static final String ADDRESS_ATTRIBUTE = "user.address";

  public static final String LOST_ATTRIBUTE = "user.lost";

  /** The host and the directories of the kept files, or a data directory's mount. */
  private static final String LOCATION_ATTRIBUTE = "user.location";

  private final DFSClient client;

  public DataNodeRegistry(DFSClient client) {
    this.client = client;
  }

  /** Returns whether the active NameNode refuses all changes. */
  public boolean isInSafeMode() throws IOException {
    return client.setSafeMode(SafeModeAction.SAFEMODE_GET, /* isChecked= */ true);
  }

  public void storeAddress(NodeIdentity node) throws IOException {
    setAttribute(DIRECTORY, node.id(), ADDRESS_ATTRIBUTE, node.name() + " " + node.host());
  }

  /**
   * Returns every identity that has published an address, in the order of their IDs.
   *
   * @param executor makes one call for each
   */
  public List<NodeIdentity> listIdentities(Executor executor) throws IOException {
    Map<String, CompletableFuture<String>> addressesById = new TreeMap<>();
    for (String id : listIds(DIRECTORY)) {
      addressesById.put(
          id,
          Environment.submitTask(executor, () -> getAttribute(DIRECTORY, id, ADDRESS_ATTRIBUTE)));
    }
    List<NodeIdentity> identities = new ArrayList<>();
    for (var address : addressesById.entrySet()) {
      List<String> fields = Splitter.on(' ').splitToList(Failures.joinFuture(address.getValue()));
      if (fields.size() == 2) {
        identities.add(new NodeIdentity(address.getKey(), fields.get(0), fields.get(1)));
      }
    }
    return identities;
  }

  /** Returns the identities that the NameNode lists as live, at most one for each address. */
  public List<NodeIdentity> listLiveIdentities() throws IOException {
    return Arrays.stream(client.datanodeReport(DatanodeReportType.LIVE))
        .map(DataNodeRegistry::convertNode)
        .toList();
  }

  public static NodeIdentity convertNode(DatanodeID node) {
    return new NodeIdentity(node.getDatanodeUuid(), node.getXferAddr(), node.getHostName());
  }

  /** Returns after the declaration is durable. May be repeated. */
  public void declareLost(String id) throws IOException {
    setAttribute(DIRECTORY, id, LOST_ATTRIBUTE, "true");
  }

  public boolean isDeclaredLost(String id) throws IOException {
    return !getAttribute(DIRECTORY, id, LOST_ATTRIBUTE).isEmpty();
  }

  public void addKeptLocation(String id, String location) throws IOException {
    setAttribute(KEPT_DIRECTORY, id, LOCATION_ATTRIBUTE, location);
  }

  public void removeKeptLocation(String id) throws IOException {
    client.delete(KEPT_DIRECTORY + "/" + id, /* recursive= */ true);
  }

  /** Returns the location of the files that each returned DataNode keeps, by its declared ID. */
  public Map<String, String> listKeptLocations() throws IOException {
    Map<String, String> locationsById = new TreeMap<>();
    for (String id : listIds(KEPT_DIRECTORY)) {
      locationsById.put(id, getAttribute(KEPT_DIRECTORY, id, LOCATION_ATTRIBUTE));
    }
    locationsById.values().removeIf(String::isEmpty);
    return locationsById;
  }

  public void storeMountLocation(String ipcAddress, Path dataDirectory, String location)
      throws IOException {
    setAttribute(
        MOUNT_DIRECTORY, computeMountId(ipcAddress, dataDirectory), LOCATION_ATTRIBUTE, location);
  }

  /** Returns an empty string if none is stored. */
  public String getMountLocation(String ipcAddress, Path dataDirectory) throws IOException {
    return getAttribute(
        MOUNT_DIRECTORY, computeMountId(ipcAddress, dataDirectory), LOCATION_ATTRIBUTE);
  }

  private static String computeMountId(String ipcAddress, Path dataDirectory) {
    return Hashing.sha256().hashString(ipcAddress + " " + dataDirectory, UTF_8).toString();
  }

  private List<String> listIds(String directory) throws IOException {
    try {
      return PlainHdfsStore.listStatuses(client, directory, /* needsBlocks= */ false).stream()
          .map(HdfsFileStatus::getLocalName)
          .toList();
    } catch (FileNotFoundException e) {
      return List.of();
    }
  }

  /** Returns an empty string if the attribute or its directory is missing. */
  private String getAttribute(String directory, String id, String name) throws IOException {
    try {
      return new String(
          client.getXAttrs(directory + "/" + id).getOrDefault(name, new byte[0]), UTF_8);
    } catch (FileNotFoundException e) {
      return "";
    }
  }

  private void setAttribute(String directory, String id, String name, String value)
      throws IOException {
    String path = directory + "/" + id;
    client.mkdirs(path, /* permission= */ null, /* createParent= */ true);
    client.setXAttr(
        path, name, value.getBytes(UTF_8), EnumSet.of(XAttrSetFlag.CREATE, XAttrSetFlag.REPLACE));
  }
}
