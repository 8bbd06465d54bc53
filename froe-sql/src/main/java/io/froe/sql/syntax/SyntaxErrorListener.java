package io.froe.sql.syntax;

import com.google.common.base.Ascii;
import java.util.List;
import org.antlr.v4.runtime.BaseErrorListener;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Recognizer;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.IntervalSet;
import org.jspecify.annotations.Nullable;

/** Ends the parse at its first error, and names the cause. */
final class SyntaxErrorListener extends BaseErrorListener {
  private static final int MAX_LISTED_TOKEN_COUNT = 4;

  @Override
  public void syntaxError(
      Recognizer<?, ?> recognizer,
      Object symbol,
      int line,
      int column,
      String message,
      @Nullable RecognitionException exception) {
    Token token = (Token) symbol;
    throw Tokens.getPosition(token).createError(describeError((Parser) recognizer, token));
  }

  private static String describeError(Parser parser, Token token) {
    String text = token.getText();
    boolean canStartQuery =
        token.getTokenIndex() == 0
            || parser.getTokenStream().get(token.getTokenIndex() - 1).getText().equals("(");
    if (token.getType() == SqlLexer.UNSUPPORTED_KEYWORD) {
      return Ascii.toUpperCase(text) + " is not supported; as a name, it needs backticks";
    }
    if (token.getType() == SqlLexer.WITH && canStartQuery) {
      return "WITH is not supported; use a subquery in FROM";
    }
    if (token.getType() == SqlLexer.SELECT && canStartQuery) {
      return "a subquery is supported only in FROM, in one pair of parentheses";
    }
    if (token.getType() == SqlLexer.UNTERMINATED_COMMENT) {
      return "syntax error: the comment has no closing */";
    }
    if (List.of("'", "\"", "`").contains(text)) {
      return "syntax error: the quote " + text + " is not closed on its line";
    }
    String description =
        "syntax error: unexpected "
            + (token.getType() == Token.EOF ? "end of query" : "\"" + text + "\"");
    if (text.equals("-") || text.equals(".")) {
      return description + "; a table name with this character needs backticks";
    }
    IntervalSet expectedTokens = parser.getExpectedTokens();
    return token.equals(parser.getCurrentToken())
            && expectedTokens.size() <= MAX_LISTED_TOKEN_COUNT
            && !expectedTokens.contains(Token.EOF)
        ? description + ", expected " + expectedTokens.toString(parser.getVocabulary())
        : description;
  }
}
