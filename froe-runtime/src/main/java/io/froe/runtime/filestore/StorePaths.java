package io.froe.runtime.filestore;

/** The layout of servers' files under the cluster's root directory. */
public final class StorePaths {
  public static final String LOG_ROOT = "/logs";
  public static final String DATA_ROOT = "/data";

  private StorePaths() {}

  public static String getLogDirectory(long incarnation) {
    return LOG_ROOT + "/" + incarnation;
  }

  public static String getSealedLogDirectory(long incarnation) {
    return getLogDirectory(incarnation) + "-sealed";
  }

  public static String getDataDirectory(long incarnation) {
    return DATA_ROOT + "/" + incarnation;
  }

  public static String getDataFile(long incarnation, long fileNumber) {
    return getDataDirectory(incarnation) + "/" + fileNumber + ".sst";
  }
}
