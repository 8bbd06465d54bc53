package io.froe.client.dispatch.attempt;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.rpc.Code;
import io.froe.client.dispatch.attempt.OperationStateMachine.Action;
import io.froe.client.dispatch.attempt.OperationStateMachine.Fail;
import io.froe.client.dispatch.attempt.OperationStateMachine.Failure;
import io.froe.client.dispatch.attempt.OperationStateMachine.Hold;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.Rejection;
import org.junit.jupiter.api.Test;

final class OperationStateMachineTest {
  private static final long SCHEMA_VERSION = 3;
  private static final Rejection LOST =
      Rejection.newBuilder().setReason(Rejection.Reason.OUTCOME_UNKNOWN).build();
  private static final Rejection WRONG_OWNER =
      Rejection.newBuilder().setReason(Rejection.Reason.WRONG_OWNER).build();
  private static final Rejection INVALID =
      Rejection.newBuilder()
          .setReason(Rejection.Reason.PERMANENT)
          .setCode(Code.NOT_FOUND_VALUE)
          .setRefusingSchemaVersion(SCHEMA_VERSION)
          .build();

  private final OperationStateMachine write = new OperationStateMachine(/* isWrite= */ true);

  @Test
  void leavesSentWriteToItsAnswerAtACancellation() {
    startAttempt(/* nowNanos= */ 0, /* expiryNanos= */ 100);

    assertThat(write.markFailedIfIdle(Code.CANCELLED_VALUE, "")).isNull();
    assertThat(write.markSucceeded()).isTrue();
  }

  @Test
  void sendsNoAttemptAfterACancellation() {
    assertThat(rejectAttempt(/* nowNanos= */ 0, /* expiryNanos= */ 100, WRONG_OWNER))
        .isEqualTo(new Hold(HoldTrigger.ASSIGNMENT));

    Failure failure = requireNonNull(write.markFailedIfIdle(Code.CANCELLED_VALUE, ""));

    assertThat(failure.status().getCode()).isEqualTo(Code.CANCELLED_VALUE);
    assertThat(failure.expiryNanos()).isEmpty();
    assertThat(write.startAttempt()).isFalse();
  }

  @Test
  void reportsAbortedWriteOnceWithTheLatestExpiryOfItsAttempts() {
    rejectAttempt(/* nowNanos= */ 0, /* expiryNanos= */ 200, LOST);
    startAttempt(/* nowNanos= */ 10, /* expiryNanos= */ 100);

    Failure failure = requireNonNull(write.markFailed(Code.UNAVAILABLE_VALUE, ""));

    assertThat(failure.status().getCode()).isEqualTo(Code.UNKNOWN_VALUE);
    assertThat(failure.expiryNanos()).hasValue(200);
    assertThat(write.markSucceeded()).isFalse();
    assertThat(write.markFailed(Code.UNAVAILABLE_VALUE, "")).isNull();
  }

  @Test
  void reportsInvalidWriteOnlyForAnAttemptThatFollowedTheExpiryOfTheLostOne() {
    rejectAttempt(/* nowNanos= */ 0, /* expiryNanos= */ 100, LOST);

    assertThat(rejectAttempt(/* nowNanos= */ 99, /* expiryNanos= */ 200, INVALID))
        .isInstanceOf(Hold.class);
    assertThat(rejectAttempt(/* nowNanos= */ 100, /* expiryNanos= */ 200, INVALID))
        .isEqualTo(new Fail(Code.NOT_FOUND_VALUE));
    assertThat(write.hasUnknownAttempt()).isFalse();
  }

  @Test
  void resendsNoLostWriteWithoutAToken() {
    startAttempt(/* nowNanos= */ 0, /* expiryNanos= */ 100);

    assertThat(
            write.handleRejection(
                LOST, /* canResend= */ false, /* hasRowSequence= */ false, /* nowNanos= */ 0))
        .isEqualTo(new Fail(Code.UNKNOWN_VALUE));
  }

  private void startAttempt(long nowNanos, long expiryNanos) {
    write.setRoute(RangeRoute.newBuilder().setOwner(1).build(), SCHEMA_VERSION);
    assertThat(write.startAttempt()).isTrue();
    write.updateUnknownAttempts(owner -> true, nowNanos);
    write.setAttemptExpiry(expiryNanos);
  }

  @CanIgnoreReturnValue
  private Action rejectAttempt(long nowNanos, long expiryNanos, Rejection rejection) {
    startAttempt(nowNanos, expiryNanos);
    return write.handleRejection(
        rejection, /* canResend= */ true, /* hasRowSequence= */ false, nowNanos);
  }
}
