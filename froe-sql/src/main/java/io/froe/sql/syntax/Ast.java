package io.froe.sql.syntax;

import io.froe.sql.value.Position;
import io.froe.sql.value.SqlType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The nodes of a syntax tree, which is immutable. An absent alias is empty. */
public final class Ast {
  private Ast() {}

  /** A whole query, with the table that it reads, if any. */
  public record Statement(Query query, boolean isExplain, @Nullable Table table) {}

  /** One SELECT. All sources but the first are {@link Unnest}. */
  public record Query(
      Position position,
      boolean isDistinct,
      List<SelectItem> items,
      List<Source> sources,
      @Nullable Node where,
      List<Node> groupKeys,
      @Nullable Node having,
      List<OrderItem> orderItems,
      @Nullable Node limit,
      @Nullable Node offset) {}

  /** An output column, or a field of a struct. */
  public record SelectItem(Node expression, String alias) {
    /** Returns the alias, or else the last identifier of a path. */
    public String getName() {
      if (!alias.isEmpty()) {
        return alias;
      }
      if (expression instanceof FieldAccess access) {
        return access.name();
      }
      return expression instanceof Name name ? name.name() : "";
    }
  }

  /** A key of ORDER BY. */
  public record OrderItem(Node expression, boolean isDescending, boolean hasNullsFirst) {}

  /** An item of FROM. */
  public sealed interface Source {}

  /** A table, with its arguments by lower-case name. */
  public record Table(Position position, String name, Map<String, Node> arguments, String alias)
      implements Source {}

  /** A subquery, possibly within UNPACK. */
  public record Subquery(Position position, Query query, boolean isUnpacked, String alias)
      implements Source {}

  /** The elements of an array; {@code offsetAlias} is empty without WITH OFFSET. */
  public record Unnest(Node array, String alias, String offsetAlias, boolean isOuter)
      implements Source {}

  /** An expression. */
  public sealed interface Node {
    Position position();
  }

  /** A literal value. */
  public record Literal(Position position, SqlType type, @Nullable Object value) implements Node {}

  /** A query parameter. */
  public record Parameter(Position position, String name) implements Node {}

  /** An identifier. */
  public record Name(Position position, String name) implements Node {}

  /** A field of a struct, or a column of a source. */
  public record FieldAccess(Position position, Node operand, String name) implements Node {}

  /** All columns, or those of the source {@code qualifier}. */
  public record Star(Position position, String qualifier) implements Node {}

  /** A function or an operator, with its name in upper case. */
  public record Call(Position position, String name, List<Node> arguments, boolean isDistinct)
      implements Node {}

  /** CAST, SAFE_CAST, or a literal with a type. */
  public record Cast(Position position, Node operand, SqlType type, boolean isSafe)
      implements Node {}

  /** A STRUCT constructor. */
  public record Struct(Position position, List<SelectItem> fields) implements Node {}

  /** A function as an argument. */
  public record Lambda(Position position, List<String> parameters, Node body) implements Node {}
}
