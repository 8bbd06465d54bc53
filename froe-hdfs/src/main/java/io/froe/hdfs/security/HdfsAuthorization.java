package io.froe.hdfs.security;

import static org.apache.hadoop.fs.CommonConfigurationKeys.HADOOP_SECURITY_SERVICE_AUTHORIZATION_DEFAULT_ACL;

import io.froe.hdfs.client.HdfsSettings;
import io.froe.runtime.Settings;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.http.FilterInitializer;
import org.apache.hadoop.security.AuthenticationFilterInitializer;
import org.apache.hadoop.security.HadoopKerberosName;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.authorize.AccessControlList;

/**
 * Limits the RPC and HTTP ports of an HDFS daemon with Kerberos to one access control list. With
 * Hadoop's defaults they admit every principal of the realm, and the HTTP ports admit anyone.
 */
public final class HdfsAuthorization {
  private static final String HTTP_PREFIX = "hadoop.http.authentication.";
  private static final String INITIALIZERS_KEY = "hadoop.http.filter.initializers";

  private HdfsAuthorization() {}

  /** Returns the configured principals of Froe's nodes and of its HDFS daemons. */
  public static List<String> listPrincipals(Settings settings, Configuration configuration) {
    return Stream.concat(
            Stream.of(settings.get(HdfsSettings.KERBEROS_PRINCIPAL)),
            Stream.of("namenode", "datanode", "journalnode")
                .map(role -> configuration.get("dfs." + role + ".kerberos.principal", "")))
        .filter(principal -> !principal.isEmpty())
        .toList();
  }

  /**
   * Completes {@code configuration} after the daemon's login, if that used Kerberos.
   *
   * @param defaultSetter sets a key unless the operator has set it
   */
  public static void restrictAccess(
      Settings settings,
      Configuration configuration,
      String keytabKey,
      BiConsumer<String, String> defaultSetter)
      throws IOException {
    if (!UserGroupInformation.isSecurityEnabled()) {
      return;
    }
    AccessControlList acl =
        new AccessControlList(configuration.get("dfs.cluster.administrators", " "));
    for (String principal : listPrincipals(settings, configuration)) {
      acl.addUser(new HadoopKerberosName(principal).getShortName());
    }
    defaultSetter.accept("hadoop.security.authorization", "true");
    defaultSetter.accept(HADOOP_SECURITY_SERVICE_AUTHORIZATION_DEFAULT_ACL, acl.getAclString());
    defaultSetter.accept("dfs.block.access.token.enable", "true");

    defaultSetter.accept(HTTP_PREFIX + "type", "kerberos");
    // "*" selects every HTTP principal of the keytab.
    defaultSetter.accept(HTTP_PREFIX + "kerberos.principal", "*");
    defaultSetter.accept(HTTP_PREFIX + "kerberos.keytab", configuration.get(keytabKey));
    if (configuration.get(HTTP_PREFIX + "type").equalsIgnoreCase("kerberos")) {
      configuration.set(HTTP_PREFIX + "type", AuthorizingHttpHandler.class.getName());
      configuration.set(
          HTTP_PREFIX + AuthorizingHttpHandler.ACL_KEY,
          configuration.get(HADOOP_SECURITY_SERVICE_AUTHORIZATION_DEFAULT_ACL));
    }
    // Unlike the other daemons, a DataNode installs no authentication filter by itself.
    addFilterInitializer(configuration, AuthenticationFilterInitializer.class);
  }

  static void addFilterInitializer(
      Configuration configuration, Class<? extends FilterInitializer> initializer) {
    Set<String> initializers =
        new LinkedHashSet<>(configuration.getTrimmedStringCollection(INITIALIZERS_KEY));
    initializers.add(initializer.getName());
    configuration.set(INITIALIZERS_KEY, String.join(",", initializers));
  }
}
