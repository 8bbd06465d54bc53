package io.froe.protocol.version;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Maps;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;

/** Tells which of Froe's fields, enum values and methods the previous cluster version lacks. */
public final class PreviousSchema {
  private static final String PACKAGE_PREFIX = "froe.";
  private static final ImmutableSetMultimap<String, String> MEMBERS_BY_TYPE = loadMembers();

  private PreviousSchema() {}

  /** Returns the full names of the new fields and enum values that are set in {@code message}. */
  public static Set<String> findNewFields(Message message) {
    Set<String> names = new TreeSet<>();
    addNewFields(message, names);
    return names;
  }

  /** Returns false for Google's messages. */
  public static boolean isOwnMessage(Message message) {
    return message.getDescriptorForType().getFullName().startsWith(PACKAGE_PREFIX);
  }

  public static boolean isNewMethod(String serviceName, String methodName) {
    return isNewMember(serviceName, methodName);
  }

  private static void addNewFields(Object value, Set<String> names) {
    if (value instanceof List<?> elements) {
      elements.forEach(element -> addNewFields(element, names));
    } else if (value instanceof EnumValueDescriptor constant) {
      if (isNewMember(constant.getType().getFullName(), Integer.toString(constant.getNumber()))) {
        names.add(constant.getFullName());
      }
    } else if (value instanceof Message message && isOwnMessage(message)) {
      for (Map.Entry<FieldDescriptor, Object> entry : message.getAllFields().entrySet()) {
        FieldDescriptor field = entry.getKey();
        if (isNewMember(
            field.getContainingType().getFullName(), Integer.toString(field.getNumber()))) {
          names.add(field.getFullName());
        } else {
          addNewFields(entry.getValue(), names);
        }
      }
    }
  }

  private static boolean isNewMember(String typeName, String member) {
    return typeName.startsWith(PACKAGE_PREFIX) && !MEMBERS_BY_TYPE.containsEntry(typeName, member);
  }

  private static ImmutableSetMultimap<String, String> loadMembers() {
    Properties properties = new Properties();
    try (InputStream input =
        PreviousSchema.class.getResourceAsStream("previous-schema.properties")) {
      properties.load(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ImmutableSetMultimap.Builder<String, String> members = ImmutableSetMultimap.builder();
    Maps.fromProperties(properties)
        .forEach((type, list) -> members.putAll(type, Splitter.on(',').split(list)));
    return members.build();
  }
}
