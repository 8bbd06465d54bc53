package io.froe.sql.syntax;

import com.google.common.base.Ascii;
import io.froe.sql.value.Position;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts the clauses of one statement's parse tree. */
final class QueryBuilder {
  private final ExpressionBuilder expressions = new ExpressionBuilder();
  private Ast.@Nullable Table table;
  private int queryCount;

  Ast.Statement buildStatement(SqlParser.StatementContext statement) {
    Ast.Query query = buildQuery(statement.query());
    return new Ast.Statement(query, statement.EXPLAIN() != null, table);
  }

  private Ast.Query buildQuery(SqlParser.QueryContext query) {
    if (++queryCount > QueryParser.MAX_NESTING_DEPTH) {
      throw QueryParser.createDepthError(query.start);
    }
    List<Ast.Source> sources = new ArrayList<>();
    if (query.source() != null) {
      sources.add(buildSource(query.source()));
    }
    for (SqlParser.JoinContext join : query.join()) {
      if (!(join.source() instanceof SqlParser.UnnestSourceContext unnest)) {
        throw Tokens.getPosition(join.start).createError("a join is supported only with UNNEST");
      }
      if (join.ON() != null) {
        throw Tokens.getPosition(join.ON().getSymbol())
            .createError("ON is not supported; use WHERE or ARRAY_FILTER");
      }
      sources.add(buildUnnest(unnest, join.LEFT() != null));
    }
    return new Ast.Query(
        Tokens.getPosition(query.start),
        query.DISTINCT() != null,
        query.selectItem().stream().map(this::buildSelectItem).toList(),
        sources,
        buildOptionalNode(query.where),
        expressions.buildNodes(query.groupKeys),
        buildOptionalNode(query.having),
        query.orderItem().stream().map(this::buildOrderItem).toList(),
        buildOptionalNode(query.limit),
        buildOptionalNode(query.offset));
  }

  private Ast.SelectItem buildSelectItem(SqlParser.SelectItemContext item) {
    return new Ast.SelectItem(
        item.expression() == null
            ? new Ast.Star(
                Tokens.getPosition(item.start), Tokens.decodeIdentifier(item.identifier()))
            : expressions.visit(item.expression()),
        decodeAlias(item.alias()));
  }

  private Ast.OrderItem buildOrderItem(SqlParser.OrderItemContext item) {
    boolean isDescending = item.DESC() != null;
    return new Ast.OrderItem(
        expressions.visit(item.expression()),
        isDescending,
        item.NULLS() == null ? !isDescending : item.FIRST() != null);
  }

  private Ast.Source buildSource(SqlParser.SourceContext source) {
    Position position = Tokens.getPosition(source.start);
    if (source instanceof SqlParser.SubquerySourceContext subquery) {
      return new Ast.Subquery(
          position, buildQuery(subquery.query()), false, decodeAlias(subquery.alias()));
    }
    if (source instanceof SqlParser.UnpackSourceContext unpack) {
      return new Ast.Subquery(
          position, buildQuery(unpack.query()), true, decodeAlias(unpack.alias()));
    }
    if (source instanceof SqlParser.UnnestSourceContext unnest) {
      return buildUnnest(unnest, false);
    }
    SqlParser.TableSourceContext tableSource = (SqlParser.TableSourceContext) source;
    Map<String, Ast.Node> arguments = new LinkedHashMap<>();
    for (SqlParser.NamedArgumentContext argument : tableSource.namedArgument()) {
      String name = Ascii.toLowerCase(Tokens.decodeIdentifier(argument.identifier()));
      if (arguments.put(name, expressions.visit(argument.expression())) != null) {
        throw Tokens.getPosition(argument.start)
            .createError("the argument " + name + " is repeated");
      }
    }
    table =
        new Ast.Table(
            position,
            Tokens.decodeIdentifier(tableSource.identifier()),
            arguments,
            decodeAlias(tableSource.alias()));
    return table;
  }

  private Ast.Unnest buildUnnest(SqlParser.UnnestSourceContext unnest, boolean isOuter) {
    String offsetAlias =
        unnest.WITH() != null && unnest.offsetAlias == null
            ? "offset"
            : decodeAlias(unnest.offsetAlias);
    return new Ast.Unnest(
        expressions.visit(unnest.expression()),
        decodeAlias(unnest.elementAlias),
        offsetAlias,
        isOuter);
  }

  private Ast.@Nullable Node buildOptionalNode(SqlParser.@Nullable ExpressionContext expression) {
    return expression == null ? null : expressions.visit(expression);
  }

  private static String decodeAlias(SqlParser.@Nullable AliasContext alias) {
    return alias == null ? "" : Tokens.decodeIdentifier(alias.identifier());
  }
}
