package io.froe.cli.command;

import com.google.common.base.Strings;
import java.io.Console;
import java.io.IOException;
import picocli.CommandLine.Option;

/** The {@code --yes} option of the commands that remove data. */
public final class ConfirmationOptions {
  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask, even on a terminal.")
  private boolean isConfirmed;

  /** Prints {@code effect} to standard error. On a terminal, throws unless the user agrees. */
  @SuppressWarnings("SystemConsoleNull")
  public void confirmRemoval(String effect) throws IOException {
    System.err.println(effect);
    // The default console of JDK 22 to 24 also exists without a terminal.
    System.setProperty("jdk.console", "java.base");
    Console console = System.console();
    if (!isConfirmed
        && console != null
        && !Strings.nullToEmpty(console.readLine("Continue? [y/N] "))
            .strip()
            .matches("(?i)y|yes")) {
      throw new IOException("canceled; nothing has changed");
    }
  }
}
