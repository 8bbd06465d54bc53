package io.froe.transport.security;

import com.google.common.base.Ascii;
import java.util.Arrays;

/** What a caller may do. Each role includes the earlier ones. */
public enum AccessRole {
  ANONYMOUS,
  READ,
  WRITE,
  ADMIN,
  /** A table server or a coordinator. */
  NODE;

  /** Returns {@link #ANONYMOUS} for an unknown name. */
  public static AccessRole parseName(String name) {
    return Arrays.stream(values())
        .filter(role -> Ascii.equalsIgnoreCase(role.name(), name))
        .findFirst()
        .orElse(ANONYMOUS);
  }

  public boolean includes(AccessRole role) {
    return compareTo(role) >= 0;
  }

  @Override
  public String toString() {
    return Ascii.toLowerCase(name());
  }
}
