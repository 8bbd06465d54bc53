package io.froe.sql.function;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.froe.sql.value.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The scalar functions and operators, by upper-case name. */
public final class FunctionCatalog {
  private static final FunctionCatalog INSTANCE = new FunctionCatalog();

  /** Instantiates a generic function for one or more arguments, or returns null. */
  interface Resolver {
    @Nullable Overload resolveOverload(List<SqlType> argumentTypes);
  }

  private final ListMultimap<String, Resolver> resolversByName = ArrayListMultimap.create();
  private final ListMultimap<String, List<SqlType>> signaturesByName = ArrayListMultimap.create();

  private FunctionCatalog() {
    LogicFunctions.addFunctions(this);
    ComparisonFunctions.addFunctions(this);
    MathFunctions.addFunctions(this);
    StringFunctions.addFunctions(this);
    EncodingFunctions.addFunctions(this);
    TimeFunctions.addFunctions(this);
    CollectionFunctions.addFunctions(this);
  }

  public static Set<String> getNames() {
    return Collections.unmodifiableSet(INSTANCE.resolversByName.keySet());
  }

  /** Returns the parameter types of the overloads that are not generic. */
  public static List<List<SqlType>> getSignatures(String name) {
    return List.copyOf(INSTANCE.signaturesByName.get(name));
  }

  /** Returns the first overload to whose parameters the arguments coerce, or null. */
  public static @Nullable Overload findOverload(String name, List<SqlType> argumentTypes) {
    if (argumentTypes.isEmpty()) {
      return null;
    }
    for (Resolver resolver : INSTANCE.resolversByName.get(name)) {
      Overload overload = resolver.resolveOverload(argumentTypes);
      if (overload != null && overload.acceptsArguments(argumentTypes)) {
        return overload;
      }
    }
    return null;
  }

  void addGeneric(String name, Resolver resolver) {
    resolversByName.put(name, resolver);
  }

  void addOverload(String name, Overload overload) {
    signaturesByName.put(name, overload.parameterTypes());
    addGeneric(name, types -> overload);
  }

  /** Adds {@code overload}, whose last parameter is optional. */
  void addWithDefault(String name, Object defaultValue, Overload overload) {
    addOverload(name, overload.bindLastArgument(defaultValue));
    addOverload(name, overload);
  }

  <A> void addUnary(
      String name, SqlType parameterType, SqlType resultType, Overload.UnaryBody<A> body) {
    addOverload(name, Overload.createUnary(parameterType, resultType, body));
  }

  <A, B> void addBinary(
      String name,
      SqlType firstType,
      SqlType secondType,
      SqlType resultType,
      Overload.BinaryBody<A, B> body) {
    addOverload(name, Overload.createBinary(firstType, secondType, resultType, body));
  }
}
