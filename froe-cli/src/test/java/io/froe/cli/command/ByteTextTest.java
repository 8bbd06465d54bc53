package io.froe.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteTextTest {
  @Test
  void parsesWhatItFormatsForRandomBytes() {
    Random random = new Random(1);
    for (int index = 0; index < 20_000; index++) {
      byte[] bytes = new byte[random.nextInt(6)];
      random.nextBytes(bytes);
      String text = ByteText.formatBytes(ByteString.copyFrom(bytes));

      assertThat(ByteText.parseBytes(text).toByteArray()).isEqualTo(bytes);
      assertThat(text.chars()).noneMatch(Character::isISOControl);
    }
  }

  @Test
  void keepsReadableTextAndEscapesControlCharacters() {
    assertThat(ByteText.formatBytes(ByteString.copyFromUtf8("Zürich\\\n\033[2J")))
        .isEqualTo("Zürich\\\\\\x0a\\x1b[2J");
  }

  @Test
  void rejectsIncompleteEscape() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ByteText.parseBytes("a\\x1"))
        .withMessageContaining("index 1");
  }
}
