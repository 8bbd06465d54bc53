package io.froe.client.dispatch.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

final class BufferAdmissionTest {
  private static final long LIMIT_BYTES = 64 << 20;
  private static final long CALL_BYTES = 64 << 10;

  private final BufferAdmission buffer =
      new BufferAdmission(LIMIT_BYTES, /* serverCount= */ () -> 4);
  private final BufferAdmission.Account account = buffer.createAccount();

  @Test
  void keepsTheShareOfAServerAndOfReadsBesideASilentServer() {
    assertThat(fillBuffer(account::tryReserveBytes)).isEqualTo(LIMIT_BYTES / 2 + CALL_BYTES);

    assertThat(fillBuffer(buffer.createAccount()::tryReserveBytes))
        .isEqualTo(LIMIT_BYTES / 8 + CALL_BYTES);
    assertThat(fillBuffer(account::tryReserveRead)).isEqualTo(LIMIT_BYTES / 32);
  }

  @Test
  void admitsSmallCallsBesideOneThatFillsTheBuffer() {
    assertThat(account.tryReserveBytes(LIMIT_BYTES)).isTrue();

    assertThat(account.tryReserveBytes(4 * CALL_BYTES)).isFalse();
    assertThat(fillBuffer(account::tryReserveBytes)).isEqualTo(LIMIT_BYTES / 8);
    account.releaseBytes(CALL_BYTES);
    assertThat(fillBuffer(account::tryReserveBytes)).isEqualTo(CALL_BYTES);
  }

  private long fillBuffer(LongPredicate reservation) {
    long initialBytes = buffer.getTotalBytes();
    while (reservation.test(CALL_BYTES)) {
      assertThat(buffer.getTotalBytes()).isLessThan(2 * LIMIT_BYTES);
    }
    return buffer.getTotalBytes() - initialBytes;
  }
}
