package io.froe.transport.security;

import io.froe.runtime.Setting;

/** The credentials of a process or a client. */
public final class SecuritySettings {
  public static final Setting<String> CA_FILE =
      Setting.defineString(
          "security.ca-file",
          "",
          "PEM file of the trusted certificate authorities. Setting it turns on TLS and"
              + " authentication.");
  public static final Setting<String> CERTIFICATE_FILE =
      Setting.defineString(
          "security.certificate-file",
          "",
          "PEM certificate chain of this process. Its OU is its role: node, admin, write or read.");
  public static final Setting<String> KEY_FILE =
      Setting.defineString("security.key-file", "", "PEM file of the certificate's PKCS #8 key.");
  public static final Setting<String> ACCEPTED_TOKENS_FILE =
      Setting.defineString(
          "security.accepted-tokens-file",
          "",
          "File of accepted bearer tokens. Each line has a role (admin, write or read) and the"
              + " token's SHA-256 in hexadecimal.");
  public static final Setting<String> TOKEN_FILE =
      Setting.defineString(
          "security.token-file", "", "File of the bearer token that a client sends.");
  public static final Setting<Boolean> INSECURE =
      Setting.defineBoolean(
          "security.insecure",
          false,
          "Allows listening on an address other than loopback without TLS, as `--insecure` does.");

  private SecuritySettings() {}
}
