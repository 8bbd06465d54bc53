package io.froe.testing.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kerby.kerberos.kerb.KrbException;
import org.apache.kerby.kerberos.kerb.server.SimpleKdcServer;

/** A KDC on loopback, which runs for the life of this process and becomes its default. */
record KerberosRealm(Path directory) {
  static final String FROE_PRINCIPAL = "froe/127.0.0.1@FROE.TEST";

  /** Another service on the host of the cluster. */
  static final String OTHER_PRINCIPAL = "other/127.0.0.1@FROE.TEST";

  static final String OTHER_JAAS_SECTION = "Other";

  static KerberosRealm startRealm(Path directory, int port) throws IOException, KrbException {
    KerberosRealm realm = new KerberosRealm(Files.createDirectories(directory));
    SimpleKdcServer server = new SimpleKdcServer();
    server.setWorkDir(directory.toFile());
    server.setKdcRealm("FROE.TEST");
    server.setKdcHost("127.0.0.1");
    server.setAllowUdp(false);
    server.setKdcTcpPort(port);
    server.init();
    server.start();
    // Some clients name a server by the canonical name of its address.
    server.createAndExportPrincipals(
        realm.getKeytab().toFile(),
        FROE_PRINCIPAL,
        OTHER_PRINCIPAL,
        "HTTP/127.0.0.1",
        "HTTP/localhost");
    Files.writeString(
        directory.resolve("krb5.conf"),
        """
        [libdefaults]
        default_realm = FROE.TEST
        dns_lookup_kdc = false
        dns_lookup_realm = false
        udp_preference_limit = 1
        [realms]
        FROE.TEST = {
          kdc = 127.0.0.1:%d
        }
        """
            .formatted(port));
    StringBuilder jaas =
        new StringBuilder(realm.formatSection(OTHER_JAAS_SECTION, OTHER_PRINCIPAL));
    for (String section : List.of("Client", "Server", "QuorumServer", "QuorumLearner")) {
      jaas.append(realm.formatSection(section, FROE_PRINCIPAL));
    }
    Files.writeString(directory.resolve("jaas.conf"), jaas);
    realm.getSystemProperties().forEach(System::setProperty);
    return realm;
  }

  Path getKeytab() {
    return directory.resolve("all.keytab");
  }

  /** Returns the settings of {@code docs/security.md}, for one host. */
  Map<String, String> createSettings(String jvmOptions) {
    Map<String, String> values = new HashMap<>();
    values.put("store.kerberos-principal", FROE_PRINCIPAL);
    values.put("store.kerberos-keytab", getKeytab().toString());
    values.put("hdfs.hadoop.security.authentication", "kerberos");
    values.put("hdfs.hadoop.rpc.protection", "privacy");
    values.put("hdfs.dfs.data.transfer.protection", "privacy");
    for (String role : List.of("namenode", "datanode", "journalnode")) {
      values.put("hdfs.dfs." + role + ".kerberos.principal", FROE_PRINCIPAL);
      values.put("hdfs.dfs." + role + ".keytab.file", getKeytab().toString());
    }
    values.put("hdfs.ignore.secure.ports.for.testing", "true");
    values.put(
        "zookeeper.server.authProvider.1",
        "org.apache.zookeeper.server.auth.SASLAuthenticationProvider");
    values.put("zookeeper.server.enforce.auth.enabled", "true");
    values.put("zookeeper.server.enforce.auth.schemes", "sasl");
    for (String name : List.of("enableSasl", "learnerRequireSasl", "serverRequireSasl")) {
      values.put("zookeeper.server.quorum.auth." + name, "true");
    }
    values.put("zookeeper.server.quorum.auth.kerberos.servicePrincipal", FROE_PRINCIPAL);
    StringBuilder options = new StringBuilder(jvmOptions);
    getSystemProperties().entrySet().forEach(entry -> options.append(" -D").append(entry));
    values.put("jvm.options", options.toString());
    return values;
  }

  private Map<String, String> getSystemProperties() {
    return Map.of(
        "java.security.krb5.conf", directory.resolve("krb5.conf").toString(),
        "java.security.auth.login.config", directory.resolve("jaas.conf").toString(),
        "zookeeper.server.principal", FROE_PRINCIPAL);
  }

  private String formatSection(String name, String principal) {
    return """
        %s {
          com.sun.security.auth.module.Krb5LoginModule required useKeyTab=true storeKey=true
            keyTab="%s" principal="%s";
        };
        """
        .formatted(name, getKeytab(), principal);
  }
}
