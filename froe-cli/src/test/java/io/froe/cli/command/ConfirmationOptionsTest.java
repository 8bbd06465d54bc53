package io.froe.cli.command;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.SetSystemProperty;
import org.junitpioneer.jupiter.StdIo;

class ConfirmationOptionsTest {
  @Test
  @SetSystemProperty(key = "froe.stdin-is-terminal", value = "true")
  @SetSystemProperty(key = "froe.stderr-is-terminal", value = "true")
  @StdIo("n")
  void asksAlthoughStandardOutputIsRedirected() {
    assertThatThrownBy(() -> new ConfirmationOptions().confirmRemoval("This removes all rows."))
        .hasMessageContaining("canceled");
  }
}
