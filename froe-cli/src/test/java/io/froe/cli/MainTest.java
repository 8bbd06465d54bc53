package io.froe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.cli.command.ExitCodes;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xml.sax.InputSource;
import picocli.CommandLine;

class MainTest {
  @Test
  void everyCommandHasHelpWithExample() {
    assertThat(listCommands(Main.buildCommandLine("")))
        .hasSizeGreaterThan(40)
        .allSatisfy(
            command ->
                assertThat(command.getUsageMessage(CommandLine.Help.Ansi.OFF))
                    .contains(
                        "--help", "Example:", "  " + command.getCommandSpec().qualifiedName()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"query", "rolling plan", "settings"})
  void acceptsTheJsonOption(String command) {
    assertThat(listCommands(Main.buildCommandLine("")))
        .map(CommandLine::getCommandSpec)
        .filteredOn(spec -> spec.findOption("--json") != null)
        .map(spec -> spec.qualifiedName())
        .contains("froe " + command);
  }

  @Test
  void invalidArgumentsHaveTheirOwnExitCode() {
    assertThat(Main.runCommand("clutser")).isEqualTo(ExitCodes.INVALID_INPUT);
    assertThat(Main.runCommand("cluster")).isEqualTo(ExitCodes.INVALID_INPUT);
    assertThat(Main.runCommand("cluster", "up", "--servers", "many"))
        .isEqualTo(ExitCodes.INVALID_INPUT);
    assertThat(Main.runCommand("server", "--config", "missing.properties"))
        .isEqualTo(ExitCodes.INVALID_INPUT);
  }

  @Test
  void printsVersionOfProject() throws Exception {
    String expectedVersion =
        XPathFactory.newDefaultInstance()
            .newXPath()
            .evaluate("/*/*[local-name()='version']", new InputSource("../pom.xml"));
    StringWriter output = new StringWriter();

    int exitCode =
        Main.buildCommandLine("--version").setOut(new PrintWriter(output)).execute("--version");

    assertThat(exitCode).isZero();
    assertThat(output).hasToString("froe " + expectedVersion + "\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"table create t --family m --max-age 6M", "set t \uFFFD m:v=1", "delete t -hx3"})
  void refusesAnArgumentThatWouldBeMisread(String commandLine) {
    assertThat(Main.runCommand((commandLine + " --endpoint=127.0.0.1:0").split(" ", -1)))
        .isEqualTo(ExitCodes.INVALID_INPUT);
  }

  @Test
  void failsIfStandardOutputCannotBeWritten() {
    PrintStream original = System.out;
    PrintStream closed = new PrintStream(OutputStream.nullOutputStream());
    closed.close();
    System.setOut(closed);
    try {
      assertThat(Main.runCommand("settings")).isIn(ExitCodes.FAILURE, ExitCodes.CLOSED_PIPE);
    } finally {
      System.setOut(original);
    }
  }

  private static Stream<CommandLine> listCommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command),
        command.getSubcommands().values().stream().flatMap(MainTest::listCommands));
  }
}
