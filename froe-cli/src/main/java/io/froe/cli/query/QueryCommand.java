package io.froe.cli.query;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.froe.cli.command.ConnectionOptions;
import io.froe.cli.command.ExitCodes;
import io.froe.cli.command.StandardOutput;
import io.froe.cli.command.TableName;
import io.froe.cli.data.TableConnection;
import io.froe.client.FroeClient;
import io.froe.client.QueryResult;
import io.froe.client.QueryScanner;
import io.froe.runtime.Failures;
import io.froe.sql.syntax.Ast;
import io.froe.sql.syntax.QueryParser;
import io.froe.sql.value.QueryException;
import java.io.IOException;
import java.io.Writer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code froe query}. */
@Command(
    name = "query",
    description = "Run a SQL query on the servers. docs/sql.md describes the dialect.",
    footer = {
      "  froe query 'SELECT site, COUNT(*) FROM latest GROUP BY site'",
      "  froe query --format csv --param site=oslo 'SELECT * FROM latest WHERE site = @site'"
    })
public final class QueryCommand implements Callable<Integer> {
  /** Several lines that start with two hyphens, unless they are the value of an option. */
  private static final Pattern COMMENTED_QUERY = Pattern.compile("(?s)--(?![a-z-]+=).*\n.*");

  @Parameters(paramLabel = "SQL", description = "The query, or - to read it from standard input.")
  private String sql = "";

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "table (the default), csv or jsonl.")
  private ResultPrinter.@Nullable Format format;

  @Option(names = "--json", description = "The same as --format jsonl.")
  private boolean isJson;

  @Option(
      names = "--param",
      paramLabel = "NAME=TEXT",
      description =
          "The STRING parameter @NAME, which also serves as BYTES, TIMESTAMP or DATE. Repeatable.")
  private Map<String, String> parameters = new LinkedHashMap<>();

  @Option(
      names = "--instance",
      paramLabel = "NAME",
      description = "projects/P/instances/I (default: that of the only table with the name).")
  private @Nullable String instanceName;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  /** Puts a space before a query that starts with a comment, which would pass for an option. */
  public static String[] protectComments(String... arguments) {
    return Arrays.stream(arguments)
        .map(argument -> COMMENTED_QUERY.matcher(argument).matches() ? " " + argument : argument)
        .toArray(String[]::new);
  }

  @Override
  public Integer call() throws IOException {
    checkArgument(
        !isJson || format == null || format == ResultPrinter.Format.JSONL,
        "--json contradicts --format %s",
        format);
    String text = sql.equals("-") ? readStandardInput() : sql;
    String tableId = findTableId(text);
    if (tableId == null || instanceName != null) {
      try (FroeClient client = TableConnection.createClient(connection)) {
        printResult(
            client, Objects.requireNonNullElse(instanceName, TableName.DEFAULT_PARENT), text);
      }
    } else {
      try (TableConnection table = TableConnection.openTable(connection, tableId)) {
        printResult(
            table.getClient(),
            TableName.parseName(table.getTableName(), TableName.DEFAULT_PARENT).parent(),
            text);
      }
    }
    return ExitCodes.SUCCESS;
  }

  private void printResult(FroeClient client, String instance, String text) throws IOException {
    try (QueryScanner scanner = client.scanQuery(instance, text, parameters);
        Writer output = StandardOutput.openWriter()) {
      QueryResult batch = Failures.joinFuture(scanner.readNextRows());
      ResultPrinter printer =
          new ResultPrinter(getFormat(), batch.columns(), output, StandardOutput.isTerminal());
      while (!batch.rows().isEmpty()) {
        printer.addRows(batch.rows());
        batch = Failures.joinFuture(scanner.readNextRows());
      }
      printer.flushRows();
    }
  }

  private ResultPrinter.Format getFormat() {
    return isJson
        ? ResultPrinter.Format.JSONL
        : Objects.requireNonNullElse(format, ResultPrinter.Format.TABLE);
  }

  private static String readStandardInput() throws IOException {
    // Enough for the parser to refuse a longer query.
    ByteString bytes = ByteString.copyFrom(System.in.readNBytes(4 * QueryParser.MAX_QUERY_LENGTH));
    checkArgument(bytes.isValidUtf8(), "standard input is not UTF-8");
    return bytes.toStringUtf8();
  }

  private static @Nullable String findTableId(String text) {
    try {
      Ast.Table table = QueryParser.parseStatement(text).table();
      return table == null ? null : table.name();
    } catch (QueryException e) {
      throw new IllegalArgumentException(e.getMessage());
    }
  }
}
