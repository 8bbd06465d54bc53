package io.froe.daemon.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.io.Resources;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.log.WriterTimeLimit;
import io.froe.runtime.Setting;
import io.froe.runtime.Settings;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.URL;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Every setting that the classes named in the {@code META-INF/froe-settings} resources declare. */
public final class SettingsCatalog {
  private static final String RESOURCE_NAME = "META-INF/froe-settings";
  private static final ImmutableList<String> PASS_THROUGH_PREFIXES =
      ImmutableList.of(HdfsSettings.PASS_THROUGH_PREFIX, DaemonSettings.ZOOKEEPER_PREFIX);
  private static final Supplier<ImmutableSortedMap<String, Setting<?>>> SETTINGS_BY_KEY =
      Suppliers.memoize(SettingsCatalog::loadSettings);

  private SettingsCatalog() {}

  public static ImmutableSortedMap<String, Setting<?>> getSettingsByKey() {
    return SETTINGS_BY_KEY.get();
  }

  /**
   * Checks every explicit value.
   *
   * @throws IllegalArgumentException that names the first unknown key or invalid value
   */
  public static void validateSettings(Settings settings) {
    for (String key : settings.getExplicitValues().keySet()) {
      Setting<?> setting = getSettingsByKey().get(key);
      if (setting != null) {
        settings.get(setting);
      } else if (PASS_THROUGH_PREFIXES.stream().noneMatch(key::startsWith)) {
        throw new IllegalArgumentException(
            "unknown setting %s; the most similar one is %s (`froe settings` lists all)"
                .formatted(key, findSimilarKey(key)));
      }
    }
    WriterTimeLimit.checkSettings(settings);
  }

  private static String findSimilarKey(String key) {
    LevenshteinDistance distance = LevenshteinDistance.getDefaultInstance();
    return Collections.min(
        getSettingsByKey().keySet(), Comparator.comparing(known -> distance.apply(known, key)));
  }

  private static ImmutableSortedMap<String, Setting<?>> loadSettings() {
    ImmutableSortedMap.Builder<String, Setting<?>> settings = ImmutableSortedMap.naturalOrder();
    try {
      for (String className : readClassNames()) {
        for (Field field : Class.forName(className).getFields()) {
          if (field.getType() == Setting.class) {
            Setting<?> setting = (Setting<?>) field.get(null);
            settings.put(setting.key(), setting);
          }
        }
      }
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException("cannot load the classes named in " + RESOURCE_NAME, e);
    }
    return settings.buildOrThrow();
  }

  private static Set<String> readClassNames() throws IOException {
    Set<String> classNames = new LinkedHashSet<>();
    ClassLoader loader = SettingsCatalog.class.getClassLoader();
    for (URL resource : Collections.list(loader.getResources(RESOURCE_NAME))) {
      Resources.readLines(resource, UTF_8).stream()
          .map(String::strip)
          .filter(line -> !line.isEmpty())
          .forEach(classNames::add);
    }
    return classNames;
  }
}
