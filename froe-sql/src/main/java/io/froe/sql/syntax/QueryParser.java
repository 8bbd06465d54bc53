package io.froe.sql.syntax;

import com.google.rpc.Code;
import io.froe.sql.value.QueryException;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenStream;
import org.antlr.v4.runtime.atn.PredictionMode;

/** Parses a query, within limits on its size and nesting. */
public final class QueryParser {
  public static final int MAX_QUERY_LENGTH = 64 << 10;
  static final int MAX_NESTING_DEPTH = 100;

  /** The grammar rules between an expression and an argument within it. */
  private static final int RULES_PER_LEVEL = 6;

  private QueryParser() {}

  /** Throws a {@link QueryException} with the position of the first error. */
  public static Ast.Statement parseStatement(String text) {
    checkLength(text);
    SqlParser parser =
        new DepthLimitedParser(new CommonTokenStream(new SqlLexer(CharStreams.fromString(text))));
    parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
    parser.removeErrorListeners();
    parser.addErrorListener(new SyntaxErrorListener());
    return new QueryBuilder().buildStatement(parser.statement());
  }

  public static void checkLength(String text) {
    if (text.length() > MAX_QUERY_LENGTH) {
      throw new QueryException(
          Code.INVALID_ARGUMENT,
          "the query has "
              + text.length()
              + " characters, above maxQueryLength="
              + MAX_QUERY_LENGTH
              + "; pass long lists as array parameters");
    }
  }

  static QueryException createDepthError(Token token) {
    return Tokens.getPosition(token)
        .createError("the query is nested deeper than maxNestingDepth=" + MAX_NESTING_DEPTH);
  }

  private static final class DepthLimitedParser extends SqlParser {
    DepthLimitedParser(TokenStream tokens) {
      super(tokens);
    }

    /** Every recursion of the grammar consumes a token. */
    @Override
    public Token consume() {
      if (getContext().depth() > RULES_PER_LEVEL * MAX_NESTING_DEPTH) {
        throw createDepthError(getCurrentToken());
      }
      return super.consume();
    }
  }
}
