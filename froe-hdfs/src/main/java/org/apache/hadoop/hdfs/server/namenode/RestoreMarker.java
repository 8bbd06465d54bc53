package org.apache.hadoop.hdfs.server.namenode;

import java.io.IOException;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.util.RwLockMode;

/**
 * Writes a directory whose modification time identifies a restore. It is in Hadoop's package,
 * because the public methods refuse writes in safe mode.
 */
public final class RestoreMarker {
  private RestoreMarker() {}

  /** Makes the next inode ID follow {@code lastId}. Any later creation makes that durable. */
  public static void raiseLastInodeId(FSNamesystem namesystem, long lastId) {
    namesystem.getFSDirectory().resetLastInodeIdWithoutChecking(lastId);
  }

  /** Creates {@code path} if it is missing, and durably sets its modification time. */
  public static void writeMarker(FSNamesystem namesystem, String path, long timeMillis)
      throws IOException {
    FSPermissionChecker checker = namesystem.getPermissionChecker();
    namesystem.writeLock(RwLockMode.FS);
    try {
      FSDirMkdirOp.mkdirs(
          namesystem,
          checker,
          path,
          namesystem.createFsOwnerPermissions(new FsPermission("755")),
          /* createParent= */ false);
      FSDirAttrOp.setTimes(namesystem.getFSDirectory(), checker, path, timeMillis, /* atime= */ -1);
    } finally {
      namesystem.writeUnlock(RwLockMode.FS, "writeMarker");
    }
    namesystem.getEditLog().logSync();
  }
}
