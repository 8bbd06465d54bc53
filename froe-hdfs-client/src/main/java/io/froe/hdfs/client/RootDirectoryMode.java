package io.froe.hdfs.client;

import java.io.IOException;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.security.UserGroupInformation;

/**
 * Applies the umask to a store's root in a Kerberos HDFS, if all users have access to it. HDFS
 * checks every ancestor of a path, so this one call protects all files below it, whatever their own
 * modes. Thread-safe.
 */
final class RootDirectoryMode {
  private volatile boolean isChecked;

  /** Does nothing after its first success. {@code root} must exist. */
  void restrictMode(DFSClient client, String root) throws IOException {
    if (isChecked || !UserGroupInformation.isSecurityEnabled()) {
      return;
    }
    FsPermission mode = client.getFileInfo(root).getPermission();
    FsPermission restrictedMode = mode.applyUMask(client.getConf().getUMask());
    if (mode.getOtherAction() != FsAction.NONE && !restrictedMode.equals(mode)) {
      try {
        client.setPermission(root, restrictedMode);
      } catch (AccessControlException e) {
        throw new IOException(
            "store.root=%s has mode=%s, which admits all users; its owner must remove their access"
                .formatted(root, mode),
            e);
      }
    }
    isChecked = true;
  }
}
