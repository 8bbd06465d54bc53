package io.froe.hdfs.security;

import java.io.IOException;
import java.util.Properties;
import javax.servlet.ServletException;
import javax.servlet.http.HttpServletRequest;
import javax.servlet.http.HttpServletResponse;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.authentication.client.AuthenticationException;
import org.apache.hadoop.security.authentication.server.AuthenticationToken;
import org.apache.hadoop.security.authentication.server.KerberosAuthenticationHandler;
import org.apache.hadoop.security.authorize.AccessControlList;
import org.jspecify.annotations.Nullable;

/** SPNEGO authentication that answers 403 to the users outside an access control list. */
public final class AuthorizingHttpHandler extends KerberosAuthenticationHandler {
  static final String ACL_KEY = "froe.acl";

  private AccessControlList acl = new AccessControlList(" ");

  @Override
  public void init(Properties properties) throws ServletException {
    super.init(properties);
    acl = new AccessControlList(properties.getProperty(ACL_KEY));
  }

  @Override
  public @Nullable AuthenticationToken authenticate(
      HttpServletRequest request, HttpServletResponse response)
      throws IOException, AuthenticationException {
    AuthenticationToken token = super.authenticate(request, response);
    // The token is null during the negotiation, and anonymous for a path on the operator's list.
    if (token != null
        && !AuthenticationToken.ANONYMOUS.equals(token)
        && !acl.isUserAllowed(UserGroupInformation.createRemoteUser(token.getUserName()))) {
      throw new AuthenticationException("principal=" + token.getName() + " is not authorized");
    }
    return token;
  }
}
