package io.froe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.cli.command.ExitCodes;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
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

  private static Stream<CommandLine> listCommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command),
        command.getSubcommands().values().stream().flatMap(MainTest::listCommands));
  }
}
