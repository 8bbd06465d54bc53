package io.froe.hdfs.version;

import com.google.common.base.Strings;
import io.froe.hdfs.extension.HadoopInternals;
import io.froe.protocol.VersionInterval;
import io.froe.protocol.version.ProtocolVersion;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.util.VersionInfo;
import org.jspecify.annotations.Nullable;

/**
 * A DataNode states its cluster versions as a suffix of Hadoop's software version, which HDFS sends
 * in each registration and heartbeat: {@code 3.5.0-froe-5-6}.
 */
public final class DataNodeVersions {
  private static final Pattern SUFFIX = Pattern.compile("-froe-([0-9]{1,9})-([0-9]{1,9})$");

  private DataNodeVersions() {}

  /** Adds the suffix in this process, before its DataNode starts. */
  public static void stateVersions() {

    Object versionInfo = HadoopInternals.COMMON_VERSION_INFO.readValue(null);
    ((Properties) HadoopInternals.VERSION_PROPERTIES.readValue(versionInfo))
        .setProperty(
            "version",
            "%s-froe-%d-%d"
                .formatted(
                    VersionInfo.getVersion(),
                    ProtocolVersion.SUPPORTED.getMin(),
                    ProtocolVersion.SUPPORTED.getMax()));
  }

  public static VersionInterval parseVersions(@Nullable String softwareVersion) {
    Matcher matcher = SUFFIX.matcher(Strings.nullToEmpty(softwareVersion));
    return matcher.find()
        ? ProtocolVersion.createInterval(
            Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)))
        : ProtocolVersion.UNSTATED;
  }
}
