package io.froe.runtime.filestore;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The layout of servers' files under the cluster's root directory. */
public final class StorePaths {
  /** Has one entry, whose name is the cluster's ID. */
  public static final String CLUSTER_ID_ROOT = "/cluster-id";

  public static final String CATALOG_ROOT = "/catalog";
  public static final String MIRROR_LOG_ROOT = "/mirror-log";
  public static final String LOG_ROOT = "/logs";
  public static final String DATA_ROOT = "/data";
  public static final String PROBE_ROOT = "/probes";
  public static final String IMPORT_ROOT = "/imports";
  public static final String IMPORT_MANIFEST_NAME = "manifest";
  public static final String SEALED_SUFFIX = "-sealed";

  /** Holds the files that a restore of the catalog keeps from deletion. */
  public static final String EVIDENCE_ROOT = "/lost+found";

  /** An empty file in a log directory, which then moves to {@link #EVIDENCE_ROOT} as garbage. */
  public static final String KEEP_MARKER_NAME = "keep";

  private static final Pattern DATA_FILE_NAME = Pattern.compile("([0-9]{1,18})\\.sst");

  private static final Pattern SERVER_DIRECTORY_NAME =
      Pattern.compile("([1-9][0-9]{0,17})(" + SEALED_SUFFIX + ")?");

  /** Starts the path of a trial file that may use the catalog's space. */
  public static final String CATALOG_TRIAL_PREFIX = PROBE_ROOT + "/trial-catalog-";

  private StorePaths() {}

  /** Returns whether a coordinator writes the log file at {@code path}. */
  public static boolean isCatalogLog(String path) {
    return path.startsWith(CATALOG_ROOT + "/")
        || path.startsWith(MIRROR_LOG_ROOT + "/")
        || path.startsWith(CATALOG_TRIAL_PREFIX);
  }

  public static String getLogDirectory(long incarnation) {
    return LOG_ROOT + "/" + incarnation;
  }

  public static String getSealedLogDirectory(long incarnation) {
    return getLogDirectory(incarnation) + SEALED_SUFFIX;
  }

  public static String getDataDirectory(long incarnation) {
    return DATA_ROOT + "/" + incarnation;
  }

  /** Returns the directory of a server's temporary files that measure DataNodes. */
  public static String getProbeDirectory(long incarnation) {
    return PROBE_ROOT + "/" + incarnation;
  }

  public static String getDataFile(long incarnation, long fileNumber) {
    return getDataDirectory(incarnation) + "/" + getDataFileName(fileNumber);
  }

  public static String getDataFileName(long fileNumber) {
    return fileNumber + ".sst";
  }

  /** Returns the number of the data file called {@code name}; empty for any other name. */
  public static OptionalLong parseDataFileNumber(String name) {
    return parseNumber(DATA_FILE_NAME.matcher(name));
  }

  /** Returns the incarnation of the log or data directory called {@code name}, if it is one. */
  public static OptionalLong parseIncarnation(String name) {
    return parseNumber(SERVER_DIRECTORY_NAME.matcher(name));
  }

  private static OptionalLong parseNumber(Matcher matcher) {
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  /** Returns the directory that only this node uses, for files that it discards. */
  public static String getWarmUpDirectory(String nodeName) {
    return "/warm-up/" + nodeName.replaceAll("[^A-Za-z0-9-]", "_");
  }
}
