package io.froe.daemon.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.hdfs.client.HdfsSettings;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.transport.security.SecuritySettings;

/** The settings without which a port of a role is open. Froe's TLS covers only its own roles. */
record RequiredSecurity(Role role, Settings settings) {
  private static final String HDFS = HdfsSettings.PASS_THROUGH_PREFIX;
  private static final String ZOOKEEPER = DaemonSettings.ZOOKEEPER_PREFIX;

  /** Throws an {@link IllegalArgumentException} that names the first missing setting. */
  void checkSettings() {
    switch (role) {
      case SERVER, COORDINATOR -> requireValue(SecuritySettings.CA_FILE.key(), ".+", "FILE");
      case ZOOKEEPER -> {
        requireValue(ZOOKEEPER + "enforce.auth.enabled", "true", "true");
        // Every client can authenticate with the schemes ip and digest.
        requireValue(ZOOKEEPER + "enforce.auth.schemes", "((sasl|x509)[, ]*)+", "sasl");
        if (settings.get(RuntimeSettings.ZOOKEEPER_ENDPOINTS).size() > 1
            && !matchesValue(ZOOKEEPER + "sslQuorum", "true")) {
          requireValue(ZOOKEEPER + "quorum.auth.serverRequireSasl", "true", "true");
        }
      }
      case DATANODE, NAMENODE, JOURNALNODE -> {
        requireValue(HDFS + "hadoop.security.authentication", "kerberos", "kerberos");
        // With Kerberos, these have safe defaults.
        requireValue(HDFS + "hadoop.security.authorization", "|true", "true");
        requireValue(HDFS + "hadoop.http.authentication.type", "(?!simple$).*", "kerberos");
      }
    }
  }

  private void requireValue(String key, String pattern, String suggestedValue) {
    checkArgument(
        matchesValue(key, pattern),
        "a %s at node.host=%s would accept anyone: set %s=%s, or pass --insecure",
        role,
        settings.get(RuntimeSettings.NODE_HOST),
        key,
        suggestedValue);
  }

  /** Ignores letter case. An absent setting is the empty string. */
  private boolean matchesValue(String key, String pattern) {
    return settings.getExplicitValues().getOrDefault(key, "").strip().matches("(?i)" + pattern);
  }
}
