package io.froe.hdfs.datanode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class MethodOverridesTest {
  static final class FixedLength {
    public int length() {
      return 1;
    }
  }

  static final class OneOverload {
    public Appendable append(char value) {
      return new StringBuilder().append(value);
    }
  }

  @Test
  void replacesDeclaredMethodsAndForwardsOthers() {
    CharSequence proxy =
        new MethodOverrides<>(CharSequence.class, FixedLength.class)
            .createProxy("abc", new FixedLength());

    assertThat(proxy.length()).isEqualTo(1);
    assertThat(proxy.charAt(2)).isEqualTo('c');
    assertThatThrownBy(() -> proxy.charAt(3)).isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void rejectsAMethodThatTheInterfaceLacks() {
    assertThatThrownBy(() -> new MethodOverrides<>(Appendable.class, FixedLength.class))
        .hasMessageContaining("length() overrides no method");
  }

  @Test
  void rejectsAnOverloadThatIsNotReplaced() {
    assertThatThrownBy(() -> new MethodOverrides<>(Appendable.class, OneOverload.class))
        .hasMessageContaining("does not override the overload");
  }
}
