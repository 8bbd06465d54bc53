package io.froe.storage.range.state;

import com.google.protobuf.ByteString;
import io.froe.storage.range.admission.WriteOutcome;
import java.util.concurrent.CompletableFuture;

/** What {@link WriteAdmission} decides about one step of a write. */
public sealed interface AdmissionDecision {
  /** The step may proceed. */
  record Admitted() implements AdmissionDecision {}

  /** The range has already applied the token, with this result. */
  record Duplicate(ByteString result) implements AdmissionDecision, TransactionStart {}

  /** Another transaction has locked the row until {@code release} completes. */
  record RowLocked(CompletableFuture<Void> release)
      implements AdmissionDecision, TransactionStart {}

  /** Nothing is applied. */
  record Refused(WriteOutcome outcome) implements AdmissionDecision {}
}
