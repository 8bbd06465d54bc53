package io.froe.protocol.version;

import io.froe.protocol.BackupManifest;
import io.froe.runtime.ClusterVersion;
import io.grpc.Status;

/** The format version of an exported backup, which says what its data files may hold. */
public final class BackupFormats {
  public static final int NEWEST = 4;

  /** The highest format that the previous release imports. */
  public static final int UNFINALIZED = 3;

  private BackupFormats() {}

  public static int getExportFormat(ClusterVersion version) {
    return version.isFinalized() ? NEWEST : UNFINALIZED;
  }

  /** Throws FAILED_PRECONDITION if a member of the cluster might not read the backup. */
  public static void checkImport(ClusterVersion version, BackupManifest manifest) {
    if (manifest.getFormatVersion() > NEWEST) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "the backup has formatVersion=%d, expected at most %d"
                  .formatted(manifest.getFormatVersion(), NEWEST))
          .asRuntimeException();
    }
    if (manifest.getFormatVersion() > UNFINALIZED) {
      VersionGate.checkFinalized(version, "a backup of formatVersion=" + NEWEST);
    }
  }
}
