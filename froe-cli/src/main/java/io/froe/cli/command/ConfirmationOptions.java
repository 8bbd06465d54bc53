package io.froe.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import picocli.CommandLine.Option;

/** The {@code --yes} option of the commands that remove data. */
public final class ConfirmationOptions {
  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask, even on a terminal.")
  private boolean isConfirmed;

  /**
   * Prints {@code effect} to standard error. If standard input is a terminal, throws unless the
   * user agrees.
   */
  public void confirmRemoval(String effect) throws IOException {
    System.err.println(effect);
    if (isConfirmed || !isInputTerminal()) {
      return;
    }
    String prompt = "Continue? [y/N] ";
    if (Boolean.getBoolean("froe.stderr-is-terminal")) {
      System.err.print(prompt);
    } else {
      Files.writeString(Path.of("/dev/tty"), effect + "\n" + prompt, StandardOpenOption.WRITE);
    }
    String answer = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
    if (!Strings.nullToEmpty(answer).strip().matches("(?i)y|yes")) {
      throw new IOException("canceled; nothing has changed");
    }
  }

  /**
   * The console needs standard output on the terminal too, and in a chroot a terminal has no name.
   */
  @SuppressWarnings("SystemConsoleNull")
  private static boolean isInputTerminal() throws IOException {
    // The default console of JDK 22 to 24 also exists without a terminal.
    System.setProperty("jdk.console", "java.base");
    return System.console() != null
        || new File("/dev/stdin").getCanonicalPath().matches("/dev/(pts/|tty|console).*");
  }
}
