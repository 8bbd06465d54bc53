package io.froe.sql.analysis;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.froe.sql.plan.Expression;
import io.froe.sql.plan.Expression.Column;
import io.froe.sql.value.Position;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names that an expression can use. They hide those of {@code parent}. */
record Scope(List<Symbol> symbols, @Nullable Scope parent) {
  static final Scope EMPTY = new Scope(List.of(), null);

  private static final int MAX_SUGGESTION_COUNT = 20;

  /** A column, an alias or a lambda's parameter; {@code qualifier} names its source. */
  record Symbol(String qualifier, String name, Expression expression) {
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

  @Nullable Symbol findSymbol(String name, Position position) {
    int index = findName(Lists.transform(symbols, Symbol::name), name, position);
    if (index >= 0) {
      return symbols.get(index);
    }
    return parent == null ? null : parent.findSymbol(name, position);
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
    return new Scope(
        streamSymbols()
            .filter(symbol -> Ascii.equalsIgnoreCase(symbol.qualifier, qualifier))
            .toList(),
        null);
  }

  private Stream<Symbol> streamSymbols() {
    return parent == null
        ? symbols.stream()
        : Stream.concat(symbols.stream(), parent.streamSymbols());
  }
}
