package io.froe.sql.analysis;

import static io.froe.sql.value.SqlType.INT64;

import com.google.common.collect.Lists;
import io.froe.sql.plan.CellBounds;
import io.froe.sql.plan.Expression;
import io.froe.sql.plan.Expression.Column;
import io.froe.sql.plan.LogicalPlan;
import io.froe.sql.plan.Operator;
import io.froe.sql.plan.Operator.Unnest;
import io.froe.sql.plan.Operator.Unpack;
import io.froe.sql.plan.TableLayout;
import io.froe.sql.syntax.Ast;
import io.froe.sql.value.Position;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.SqlType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts a statement to a logical plan, from its innermost source outwards. */
public final class QueryAnalyzer {
  private static final int MAX_OPERATOR_COUNT = 200;

  private final Bindings bindings;
  private final ExpressionAnalyzer expressions;
  private final List<Operator> operators = new ArrayList<>();
  private @Nullable TableLayout layout;
  private CellBounds bounds = CellBounds.ALL;

  /** The columns that the sources of the current SELECT have produced, including hidden offsets. */
  private int columnCount;

  private QueryAnalyzer(Bindings bindings, QueryMeter meter) {
    this.bindings = bindings;
    expressions = new ExpressionAnalyzer(bindings, meter);
  }

  public static LogicalPlan analyzeStatement(
      Ast.Statement statement, Bindings bindings, QueryMeter meter) {
    QueryAnalyzer analyzer = new QueryAnalyzer(bindings, meter);
    List<SqlType.Field> columns = new ArrayList<>();
    for (SqlType.Field column : analyzer.analyzeQuery(statement.query())) {
      columns.add(
          column.name().isEmpty()
              ? new SqlType.Field("$col" + (columns.size() + 1), column.type())
              : column);
    }
    return new LogicalPlan(analyzer.layout, analyzer.bounds, analyzer.operators, columns);
  }

  private List<SqlType.Field> analyzeQuery(Ast.Query query) {
    List<Scope.Symbol> symbols = new ArrayList<>();
    for (Ast.Source source : query.sources()) {
      if (source instanceof Ast.Table table) {
        layout =
            new TableLayout(
                bindings.table(),
                TableArguments.hasHistory(table),
                TableArguments.hasIndex(table),
                bindings.allowsInvalidKeys());
        addColumns(
            symbols,
            table.alias().isEmpty() ? table.name() : table.alias(),
            layout.getColumns(),
            table.position());
        bounds = TableArguments.evaluateBounds(table, expressions);
      } else if (source instanceof Ast.Subquery subquery) {
        List<SqlType.Field> columns = analyzeQuery(subquery.query());
        columnCount = 0;
        addColumns(
            symbols,
            subquery.alias(),
            subquery.isUnpacked() ? addUnpack(columns, subquery.position()) : columns,
            subquery.position());
      } else {
        addUnnest((Ast.Unnest) source, symbols);
      }
      if (operators.size() > MAX_OPERATOR_COUNT) {
        throw query
            .position()
            .createError("the query exceeds maxOperatorCount=" + MAX_OPERATOR_COUNT);
      }
    }
    return new SelectAnalyzer(query, createScope(symbols), expressions, operators).analyzeClauses();
  }

  private Scope createScope(List<Scope.Symbol> symbols) {
    return new Scope(symbols, null, bindings.isPreviousDialect());
  }

  private List<SqlType.Field> addUnpack(List<SqlType.Field> columns, Position position) {
    if (columns.stream().noneMatch(column -> column.type().isTemporal())) {
      throw position.createError(
          "UNPACK needs a column with history; select one from a table with with_history => TRUE");
    }
    Unpack unpack = new Unpack();
    operators.add(unpack);
    List<SqlType> types = unpack.getOutputTypes(Lists.transform(columns, SqlType.Field::type));
    return IntStream.range(0, types.size())
        .mapToObj(
            index ->
                new SqlType.Field(
                    index < columns.size() ? columns.get(index).name() : "_timestamp",
                    types.get(index)))
        .toList();
  }

  private void addUnnest(Ast.Unnest unnest, List<Scope.Symbol> symbols) {
    Position position = unnest.array().position();
    Expression array =
        ExpressionAnalyzer.refuseAggregates(
            expressions.analyzeValue(unnest.array(), createScope(symbols)), "UNNEST");
    if (array.type().kind() != Kind.ARRAY) {
      throw position.createError(
          "UNNEST has the type "
              + array.type()
              + ", expected an array, such as MAP_ENTRIES(family)");
    }
    operators.add(new Unnest(array, unnest.isOuter()));
    SqlType elementType = array.type().getElementType();
    Column element = new Column(elementType, columnCount++, unnest.alias(), position);
    boolean isStruct = elementType.kind() == Kind.STRUCT && !bindings.isPreviousDialect();
    symbols.add(
        new Scope.Symbol(
            "",
            unnest.alias(),
            element,
            isStruct ? Scope.Role.UNNESTED_STRUCT : Scope.Role.COLUMN));
    for (int index = 0; isStruct && index < elementType.fields().size(); index++) {
      symbols.add(
          new Scope.Symbol(
              unnest.alias(),
              elementType.fields().get(index).name(),
              expressions.accessField(element, index, position),
              Scope.Role.UNNESTED_FIELD));
    }
    addColumns(symbols, "", List.of(new SqlType.Field(unnest.offsetAlias(), INT64)), position);
    if (unnest.offsetAlias().isEmpty()) {
      symbols.remove(symbols.size() - 1);
    }
  }

  private void addColumns(
      List<Scope.Symbol> symbols,
      String qualifier,
      List<SqlType.Field> columns,
      Position position) {
    for (SqlType.Field column : columns) {
      symbols.add(
          new Scope.Symbol(
              qualifier,
              column.name(),
              new Column(column.type(), columnCount++, column.name(), position)));
    }
  }
}
