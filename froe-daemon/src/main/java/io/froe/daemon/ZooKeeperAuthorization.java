package io.froe.daemon;

import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.security.HdfsAuthorization;
import io.froe.runtime.Settings;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.CallbackHandler;
import javax.security.auth.kerberos.KerberosPrincipal;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.Configuration;
import javax.security.sasl.AuthorizeCallback;
import javax.security.sasl.SaslException;
import javax.security.sasl.SaslServer;
import javax.security.sasl.SaslServerFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the Kerberos connections of a ZooKeeper server to Froe's principals, on any host.
 *
 * <p>ZooKeeper admits every principal as a client, and every principal of a member's host as a
 * member. It has no extension point for either, so this class wraps the JDK's SASL mechanism.
 */
final class ZooKeeperAuthorization implements SaslServerFactory {
  private static final Logger logger = LoggerFactory.getLogger(ZooKeeperAuthorization.class);
  private static final String SERVICE_TYPE = "SaslServerFactory";
  private static final String MECHANISM = "GSSAPI";

  private final SaslServerFactory delegate;
  private final Set<String> allowedNames;

  private ZooKeeperAuthorization(SaslServerFactory delegate, Set<String> allowedNames) {
    this.delegate = delegate;
    this.allowedNames = allowedNames;
  }

  /** Applies to the whole process, if its JAAS configuration has a principal. */
  static void restrictAccess(Settings settings) {
    List<String> principals = listJaasPrincipals();
    if (!principals.isEmpty()) {
      principals.addAll(
          HdfsAuthorization.listPrincipals(settings, HdfsDefaults.createConfiguration(settings)));
      Set<String> names =
          principals.stream().map(ZooKeeperAuthorization::removeHost).collect(Collectors.toSet());
      Security.insertProviderAt(new FactoryProvider(names), 1);
    }
  }

  @Override
  public SaslServer createSaslServer(
      String mechanism,
      String protocol,
      String serverName,
      Map<String, ?> properties,
      CallbackHandler handler)
      throws SaslException {
    return delegate.createSaslServer(
        mechanism,
        protocol,
        serverName,
        properties,
        callbacks -> {
          handler.handle(callbacks);
          for (Callback callback : callbacks) {
            if (callback instanceof AuthorizeCallback request
                && !allowedNames.contains(removeHost(request.getAuthenticationID()))) {
              logger.warn(
                  "Refused principal={}; expected one of {}",
                  request.getAuthenticationID(),
                  allowedNames);
              request.setAuthorized(false);
            }
          }
        });
  }

  @Override
  public String[] getMechanismNames(Map<String, ?> properties) {
    return delegate.getMechanismNames(properties);
  }

  private static List<String> listJaasPrincipals() {
    List<String> principals = new ArrayList<>();
    for (String section : List.of("Client", "Server", "QuorumLearner", "QuorumServer")) {
      AppConfigurationEntry[] entries =
          Configuration.getConfiguration().getAppConfigurationEntry(section);
      for (int index = 0; entries != null && index < entries.length; index++) {
        if (entries[index].getOptions().get("principal") instanceof String principal) {
          principals.add(principal);
        }
      }
    }
    return principals;
  }

  /** Returns NAME@REALM for NAME/HOST@REALM. A missing realm is the default one. */
  private static String removeHost(String principal) {
    return new KerberosPrincipal(principal).getName().replaceFirst("/[^/@\\\\]*@", "@");
  }

  private static final class FactoryProvider extends Provider {
    private static final long serialVersionUID = 1;

    FactoryProvider(Set<String> allowedNames) {
      super("FroeSasl", "1", "GSSAPI servers that admit only Froe's principals");
      putService(
          new Service(
              this, SERVICE_TYPE, MECHANISM, ZooKeeperAuthorization.class.getName(), null, null) {
            @Override
            public Object newInstance(Object parameter) throws NoSuchAlgorithmException {
              Service original =
                  Security.getProvider("JdkSASL").getService(SERVICE_TYPE, MECHANISM);
              return new ZooKeeperAuthorization(
                  (SaslServerFactory) original.newInstance(parameter), allowedNames);
            }
          });
    }
  }
}
