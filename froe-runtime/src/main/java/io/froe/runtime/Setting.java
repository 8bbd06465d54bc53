package io.froe.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.net.HostAndPort;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The declaration of one setting.
 *
 * @param defaultValue the default, as a user would type it
 * @param parser throws {@link IllegalArgumentException} for an invalid value
 */
public record Setting<T>(
    String key, String defaultValue, String description, Function<String, T> parser) {
  private static final Pattern QUANTITY = Pattern.compile("([0-9]+(?:\\.[0-9]+)?) *([a-z]*)");
  private static final ImmutableMap<String, Long> BYTES_BY_UNIT =
      ImmutableMap.of("b", 1L, "kb", 1L << 10, "mb", 1L << 20, "gb", 1L << 30, "tb", 1L << 40);
  private static final ImmutableMap<String, Long> NANOS_BY_UNIT =
      ImmutableMap.of(
          "us", Duration.ofNanos(1000).toNanos(),
          "ms", Duration.ofMillis(1).toNanos(),
          "s", Duration.ofSeconds(1).toNanos(),
          "m", Duration.ofMinutes(1).toNanos(),
          "h", Duration.ofHours(1).toNanos(),
          "d", Duration.ofDays(1).toNanos());

  public static Setting<String> defineString(String key, String defaultValue, String description) {
    return new Setting<>(key, defaultValue, description, text -> text);
  }

  /** Defines an integer setting whose value is at least {@code minimum}. */
  public static Setting<Integer> defineInteger(
      String key, int defaultValue, int minimum, String description) {
    return new Setting<>(
        key,
        Integer.toString(defaultValue),
        description,
        text -> {
          checkArgument(
              text.matches("[0-9]{1,9}") && Integer.parseInt(text) >= minimum,
              "expected an integer from %s to 999999999",
              minimum);
          return Integer.parseInt(text);
        });
  }

  public static Setting<Double> defineDouble(String key, double defaultValue, String description) {
    return new Setting<>(
        key,
        Double.toString(defaultValue),
        description,
        text -> {
          checkArgument(text.matches("[0-9]*\\.?[0-9]+"), "expected a non-negative number");
          return Double.parseDouble(text);
        });
  }

  public static Setting<Boolean> defineBoolean(
      String key, boolean defaultValue, String description) {
    return new Setting<>(
        key,
        Boolean.toString(defaultValue),
        description,
        text -> {
          checkArgument(text.matches("(?i)true|false"), "expected true or false");
          return Boolean.parseBoolean(text);
        });
  }

  /** Defines a setting whose value names a constant, in either letter case, with '-' for '_'. */
  public static <E extends Enum<E>> Setting<E> defineEnum(
      String key, E defaultValue, String description) {
    E[] constants = defaultValue.getDeclaringClass().getEnumConstants();
    Function<E, String> format = constant -> Ascii.toLowerCase(constant.name()).replace('_', '-');
    return new Setting<>(
        key,
        format.apply(defaultValue),
        description,
        text ->
            Arrays.stream(constants)
                .filter(constant -> Ascii.equalsIgnoreCase(format.apply(constant), text))
                .findFirst()
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "expected one of " + Arrays.stream(constants).map(format).toList())));
  }

  /** Defines a byte count such as {@code 16MB}. */
  public static Setting<Long> defineSize(String key, String defaultValue, String description) {
    return new Setting<>(key, defaultValue, description, Setting::parseSize);
  }

  /** Defines a duration such as {@code 200ms}. */
  public static Setting<Duration> defineDuration(
      String key, String defaultValue, String description) {
    return new Setting<>(key, defaultValue, description, Setting::parseDuration);
  }

  /** Parses a byte count. Units are powers of 1024; {@code 16M} and {@code 16MiB} mean 16MB. */
  public static long parseSize(String text) {
    return parseQuantity(text.strip().replaceFirst("(?i)([kmgt]?)(i?b)?$", "$1b"), BYTES_BY_UNIT);
  }

  public static Duration parseDuration(String text) {
    checkArgument(
        !text.strip().endsWith("M"),
        "the unit M may mean months or minutes: write d for days, or m for minutes");
    return text.strip().equals("0")
        ? Duration.ZERO
        : Duration.ofNanos(parseQuantity(text.strip(), NANOS_BY_UNIT));
  }

  /** Parses a comma-separated list of {@code host:port}. */
  public static List<HostAndPort> parseEndpoints(String text) {
    List<HostAndPort> endpoints =
        Splitter.on(',')
            .trimResults()
            .omitEmptyStrings()
            .splitToStream(text)
            .map(HostAndPort::fromString)
            .toList();
    for (HostAndPort endpoint : endpoints) {
      checkArgument(endpoint.hasPort(), "expected host:port, but %s has no port", endpoint);
    }
    return endpoints;
  }

  private static long parseQuantity(String text, Map<String, Long> factorsByUnit) {
    Matcher matcher = QUANTITY.matcher(Ascii.toLowerCase(text));
    Long factor = matcher.matches() ? factorsByUnit.get(matcher.group(2)) : null;
    if (factor == null) {
      throw new IllegalArgumentException(
          "expected a number followed by one of the units " + factorsByUnit.keySet());
    }
    BigDecimal value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(factor));
    checkArgument(value.toBigInteger().bitLength() < 62, "expected a value below 2^61 base units");
    return value.longValue();
  }
}
