package io.froe.runtime;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;
import java.util.TreeMap;

/** The immutable setting values of one process. Lookups parse, so callers keep the result. */
public final class Settings {
  public static final Settings DEFAULTS = createFrom(Map.of());

  private final ImmutableSortedMap<String, String> valuesByKey;

  private Settings(Map<String, String> valuesByKey) {
    this.valuesByKey = ImmutableSortedMap.copyOf(valuesByKey);
  }

  public static Settings createFrom(Map<String, String> valuesByKey) {
    return new Settings(valuesByKey);
  }

  /** Returns the value, or throws an {@link IllegalArgumentException} that names the key. */
  public <T> T get(Setting<T> setting) {
    String text = valuesByKey.getOrDefault(setting.key(), setting.defaultValue()).strip();
    try {
      return setting.parser().apply(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "invalid setting " + setting.key() + "=" + text + ": " + e.getMessage(), e);
    }
  }

  /** Returns a copy in which {@code setting} has {@code value}. */
  public Settings withValue(Setting<?> setting, String value) {
    return withValues(Map.of(setting.key(), value));
  }

  public Settings withValues(Map<String, String> overrides) {
    Map<String, String> merged = new TreeMap<>(valuesByKey);
    merged.putAll(overrides);
    return new Settings(merged);
  }

  /** Returns the values that were set explicitly. */
  public ImmutableSortedMap<String, String> getExplicitValues() {
    return valuesByKey;
  }
}
