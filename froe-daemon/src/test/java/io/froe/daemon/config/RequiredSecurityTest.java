package io.froe.daemon.config;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.froe.runtime.Settings;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequiredSecurityTest {
  private static final Settings SECURE_SETTINGS =
      Settings.createFrom(
          Map.of(
              "security.ca-file", "ca.pem",
              "hdfs.hadoop.security.authentication", "Kerberos",
              "zookeeper.endpoints", "127.0.0.1:1,127.0.0.1:2,127.0.0.1:3",
              "zookeeper.server.enforce.auth.enabled", "true",
              "zookeeper.server.enforce.auth.schemes", "sasl",
              "zookeeper.server.quorum.auth.serverRequireSasl", "true"));

  @ParameterizedTest
  @CsvSource({
    "SERVER, security.ca-file, ''",
    "NAMENODE, hdfs.hadoop.security.authentication, simple",
    "JOURNALNODE, hdfs.hadoop.security.authorization, false",
    "DATANODE, hdfs.hadoop.http.authentication.type, simple",
    "ZOOKEEPER, zookeeper.server.enforce.auth.enabled, yes",
    "ZOOKEEPER, zookeeper.server.enforce.auth.schemes, 'sasl,digest'",
    "ZOOKEEPER, zookeeper.server.quorum.auth.serverRequireSasl, ''"
  })
  void refusesOpenPortUnlessInsecureIsSet(Role role, String key, String value) {
    Settings openSettings = SECURE_SETTINGS.withValues(Map.of(key, value));
    Settings insecureSettings = openSettings.withValues(Map.of("security.insecure", "true"));

    assertThatNoException().isThrownBy(() -> role.checkProtected(SECURE_SETTINGS));
    assertThatNoException().isThrownBy(() -> role.checkProtected(insecureSettings));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> role.checkProtected(openSettings))
        .withMessageContainingAll(key, "--insecure");
  }
}
