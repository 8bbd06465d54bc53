package io.froe.hdfs.datanode;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Overrides some methods of a large Hadoop interface, and forwards the others.
 *
 * <p>Each public method of the class {@code O} replaces the method of {@code T} with its signature.
 * The constructor throws if there is no such method, or if one of its overloads is not replaced, so
 * a change in Hadoop cannot silently remove a guard. Immutable.
 */
final class MethodOverrides<T, O> {
  private record Handler(Object target, Object overrides, Map<Method, Method> replacements)
      implements InvocationHandler {
    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments)
        throws Throwable {
      Method replacement = replacements.get(method);
      try {
        return replacement == null
            ? method.invoke(target, arguments)
            : replacement.invoke(overrides, arguments);
      } catch (InvocationTargetException e) {
        throw e.getTargetException();
      }
    }
  }

  private final Class<T> interfaceType;
  private final Class<O> overridesType;
  private final ImmutableMap<Method, Method> replacements;

  MethodOverrides(Class<T> interfaceType, Class<O> overridesType) {
    this.interfaceType = interfaceType;
    this.overridesType = overridesType;
    Map<Method, Method> methods = new HashMap<>();
    for (Method replacement : overridesType.getDeclaredMethods()) {
      if (Modifier.isPublic(replacement.getModifiers())) {
        methods.put(findOriginal(interfaceType, replacement), replacement);
      }
    }
    for (Method method : interfaceType.getMethods()) {
      checkState(
          methods.containsKey(method)
              || methods.keySet().stream().noneMatch(key -> key.getName().equals(method.getName())),
          "%s does not override the overload %s",
          overridesType.getName(),
          method);
    }
    replacements = ImmutableMap.copyOf(methods);
  }

  T createProxy(T target, O overrides) {
    return Reflection.newProxy(interfaceType, new Handler(target, overrides, replacements));
  }

  /** Returns the object that {@link #createProxy} was given for {@code proxy}. */
  O getOverrides(T proxy) {
    return overridesType.cast(((Handler) Proxy.getInvocationHandler(proxy)).overrides());
  }

  private static Method findOriginal(Class<?> interfaceType, Method replacement) {
    try {
      return interfaceType.getMethod(replacement.getName(), replacement.getParameterTypes());
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(
          replacement + " overrides no method of " + interfaceType.getName(), e);
    }
  }
}
