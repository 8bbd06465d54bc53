package io.froe.sql.analysis;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.froe.sql.plan.Expression;
import io.froe.sql.plan.Expression.Column;
import io.froe.sql.value.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names that an expression can use. They hide those of {@code parent}. */
record Scope(List<Symbol> symbols, @Nullable Scope parent, boolean isPreviousDialect) {
  static final Scope EMPTY = new Scope(List.of(), null);

  private static final int MAX_SUGGESTION_COUNT = 20;

  Scope(List<Symbol> symbols, @Nullable Scope parent) {
    this(symbols, parent, parent != null && parent.isPreviousDialect);
  }

  /** How a symbol takes part in lookups and in {@code *}. */
  enum Role {
    COLUMN,
    /** A struct element of UNNEST, for which {@code *} selects the fields. */
    UNNESTED_STRUCT,
    /** A field of one. Any other symbol with its name hides it. */
    UNNESTED_FIELD
  }

  /** A column, an alias or a lambda's parameter; {@code qualifier} names its source. */
  record Symbol(String qualifier, String name, Expression expression, Role role) {
    Symbol(String qualifier, String name, Expression expression) {
      this(qualifier, name, expression, Role.COLUMN);
    }

    /** Returns the expression for a use of the symbol at {@code position}. */
    Expression createReference(Position position) {
      return expression instanceof Column column
          ? new Column(column.type(), column.index(), column.name(), position)
          : expression;
    }
  }

  /** Returns the index of {@code name}, or -1. Letter case matters only among several matches. */
  static int findName(List<String> names, String name, Position position) {
    int[] matches =
        IntStream.range(0, names.size())
            .filter(index -> Ascii.equalsIgnoreCase(names.get(index), name))
            .toArray();
    if (matches.length <= 1) {
      return matches.length == 0 ? -1 : matches[0];
    }
    if (Collections.frequency(names, name) != 1) {
      throw position.createError("the name " + name + " is ambiguous");
    }
    return names.indexOf(name);
  }

  /** Letter case matters only if one scope has {@code name} in this and in another spelling. */
  @Nullable Symbol findSymbol(String name, Position position) {
    boolean isCaseSensitive = !isPreviousDialect && hasSeveralSpellings(name);
    for (Scope scope = this; scope != null; scope = scope.parent) {
      List<Symbol> matches =
          scope.symbols.stream()
              .filter(
                  symbol ->
                      isCaseSensitive
                          ? symbol.name.equals(name)
                          : Ascii.equalsIgnoreCase(symbol.name, name))
              .collect(Collectors.toCollection(ArrayList::new));
      if (matches.stream().anyMatch(symbol -> symbol.role != Role.UNNESTED_FIELD)) {
        matches.removeIf(symbol -> symbol.role == Role.UNNESTED_FIELD);
      }
      if (!matches.isEmpty()) {
        return matches.get(findName(Lists.transform(matches, Symbol::name), name, position));
      }
    }
    return null;
  }

  Expression resolveName(String name, Position position) {
    Symbol symbol = findSymbol(name, position);
    if (symbol == null) {
      List<String> names =
          streamSymbols()
              .map(Symbol::name)
              .filter(candidate -> !candidate.isEmpty())
              .distinct()
              .limit(MAX_SUGGESTION_COUNT)
              .toList();
      throw position.createError(
          "the name "
              + name
              + " is unknown"
              + (names.isEmpty() ? "" : ", expected one of " + names));
    }
    return symbol.createReference(position);
  }

  /** Returns a scope in which the columns of FROM hide the aliases of SELECT. */
  Scope preferColumns() {
    return parent == null ? this : new Scope(parent.preferColumns().symbols, this);
  }

  /** Returns the columns of the source {@code qualifier}. */
  Scope selectSource(String qualifier) {
    boolean hasExactMatch =
        !isPreviousDialect
            && streamSymbols().anyMatch(symbol -> symbol.qualifier.equals(qualifier));
    return new Scope(
        streamSymbols()
            .filter(
                symbol ->
                    hasExactMatch
                        ? symbol.qualifier.equals(qualifier)
                        : Ascii.equalsIgnoreCase(symbol.qualifier, qualifier))
            .toList(),
        null);
  }

  private boolean hasSeveralSpellings(String name) {
    Set<String> spellings =
        symbols.stream()
            .map(Symbol::name)
            .filter(candidate -> Ascii.equalsIgnoreCase(candidate, name))
            .collect(Collectors.toSet());
    return (spellings.size() > 1 && spellings.contains(name))
        || (parent != null && parent.hasSeveralSpellings(name));
  }

  private Stream<Symbol> streamSymbols() {
    return parent == null
        ? symbols.stream()
        : Stream.concat(symbols.stream(), parent.streamSymbols());
  }
}
