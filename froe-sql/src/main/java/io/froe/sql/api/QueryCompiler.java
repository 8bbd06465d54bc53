package io.froe.sql.api;

import com.google.bigtable.v2.ResultSetMetadata;
import com.google.common.base.Ascii;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.rpc.Code;
import io.froe.protocol.BoundQuery;
import io.froe.sql.analysis.Bindings;
import io.froe.sql.analysis.QueryAnalyzer;
import io.froe.sql.plan.Expression.Constant;
import io.froe.sql.plan.PlanPrinter;
import io.froe.sql.plan.Planner;
import io.froe.sql.plan.QueryPlan;
import io.froe.sql.syntax.Ast;
import io.froe.sql.syntax.QueryParser;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts queries to plans, and caches the syntax trees of recent texts. Thread-safe. */
public final class QueryCompiler {
  /** About 2 MB of heap. */
  private static final int MAX_CACHED_CHARACTERS = 64 << 10;

  /** The tokens and the parse tree of a list of digits. */
  private static final int PARSER_BYTES_PER_CHARACTER = 400;

  private static final int PLAN_BYTES_PER_CHARACTER = 64;

  private final Cache<String, Ast.Statement> statementsByText =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .<String, Ast.Statement>weigher((text, statement) -> text.length())
          .build();

  /** Returns the id of the table that {@code text} reads, or null if it reads none. */
  public @Nullable String findTableId(String text, QueryMeter meter) {
    Ast.Table table = parseStatement(text, meter).table();
    return table == null ? null : table.name();
  }

  /** Returns the result columns of {@code query}, whose parameters have only types. */
  public ResultSetMetadata describeQuery(
      BoundQuery query, boolean isPreviousDialect, QueryMeter meter) {
    return ApiTypes.describeColumns(
        createPlan(query, /* hasValues= */ false, isPreviousDialect, meter).columns(), meter);
  }

  public QueryPlan compileQuery(BoundQuery query, QueryMeter meter) {
    return compileQuery(query, /* isPreviousDialect= */ false, meter);
  }

  /** See {@link QueryPlan#isPreviousDialect}. */
  public QueryPlan compileQuery(BoundQuery query, boolean isPreviousDialect, QueryMeter meter) {
    return createPlan(query, /* hasValues= */ true, isPreviousDialect, meter);
  }

  private QueryPlan createPlan(
      BoundQuery query, boolean hasValues, boolean isPreviousDialect, QueryMeter meter) {
    Ast.Statement statement = parseStatement(query.getText(), meter);
    meter.retainBytes((long) PLAN_BYTES_PER_CHARACTER * query.getText().length());
    Map<String, Constant> parameters = new HashMap<>();
    query
        .getParametersMap()
        .forEach(
            (name, value) -> {
              if (parameters.put(Ascii.toLowerCase(name), ApiValues.decodeParameter(name, value))
                  != null) {
                throw new QueryException(
                    Code.INVALID_ARGUMENT,
                    "the parameter @" + name + " is repeated in another letter case");
              }
            });
    QueryPlan plan =
        Planner.planQuery(
            QueryAnalyzer.analyzeStatement(
                statement,
                new Bindings(
                    query.getTable(),
                    parameters,
                    hasValues,
                    query.getCurrentMicros(),
                    query.getAllowsInvalidKeys(),
                    isPreviousDialect),
                meter),
            meter);
    return (statement.isExplain() ? PlanPrinter.explainPlan(plan, meter) : plan)
        .withDialect(isPreviousDialect);
  }

  private Ast.Statement parseStatement(String text, QueryMeter meter) {
    QueryParser.checkLength(text);
    Ast.Statement statement = statementsByText.getIfPresent(text);
    if (statement == null) {
      long temporaryBytes = meter.getTemporaryBytes();
      meter.allocateBytes((long) PARSER_BYTES_PER_CHARACTER * text.length());
      statement = QueryParser.parseStatement(text);
      meter.resetTemporaryBytes(temporaryBytes);
      statementsByText.put(text, statement);
    }
    return statement;
  }
}
