package io.froe.rpc.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import io.froe.transport.security.AccessRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** Finds a caller's role from its certificate or its bearer token. Immutable. */
public final class Authenticator {
  private static final String BEARER_PREFIX = "bearer ";

  private final Map<String, AccessRole> rolesByTokenHash = new HashMap<>();

  /** Reads the accepted tokens; an empty {@code tokensFile} accepts none. */
  Authenticator(String tokensFile) throws IOException {
    List<String> lines = tokensFile.isEmpty() ? List.of() : Files.readAllLines(Path.of(tokensFile));
    for (int index = 0; index < lines.size(); index++) {
      List<String> fields =
          Splitter.on(CharMatcher.anyOf(" \t\uFEFF"))
              .omitEmptyStrings()
              .splitToList(lines.get(index));
      if (fields.isEmpty() || fields.get(0).startsWith("#")) {
        continue;
      }
      AccessRole role = AccessRole.parseName(fields.get(0));
      if (fields.size() < 2
          || role == AccessRole.ANONYMOUS
          || role == AccessRole.NODE
          || !fields.get(1).matches("\\p{XDigit}{64}")) {
        throw new IOException(
            "%s, line %d: expected admin, write or read, then 64 hexadecimal digits"
                .formatted(tokensFile, index + 1));
      }
      rolesByTokenHash.put(Ascii.toLowerCase(fields.get(1)), role);
    }
  }

  /** Returns the higher of the roles that the certificate and the authorization header give. */
  public AccessRole findRole(@Nullable SSLSession session, @Nullable String authorization) {
    return Comparators.max(findCertificateRole(session), findTokenRole(authorization));
  }

  private AccessRole findTokenRole(@Nullable String authorization) {
    if (authorization == null || !Ascii.toLowerCase(authorization).startsWith(BEARER_PREFIX)) {
      return AccessRole.ANONYMOUS;
    }
    String token = authorization.substring(BEARER_PREFIX.length()).strip();
    return rolesByTokenHash.getOrDefault(
        Hashing.sha256().hashString(token, UTF_8).toString(), AccessRole.ANONYMOUS);
  }

  private static AccessRole findCertificateRole(@Nullable SSLSession session) {
    if (session == null) {
      return AccessRole.ANONYMOUS;
    }
    try {
      return new LdapName(session.getPeerPrincipal().getName())
          .getRdns().stream()
              .filter(part -> part.getType().equals("OU"))
              .map(part -> AccessRole.parseName(part.getValue().toString()))
              .reduce(AccessRole.ANONYMOUS, Comparators::max);
    } catch (SSLPeerUnverifiedException | InvalidNameException e) {
      return AccessRole.ANONYMOUS;
    }
  }
}
