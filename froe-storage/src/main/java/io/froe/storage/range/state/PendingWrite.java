package io.froe.storage.range.state;

import com.google.protobuf.ByteString;
import io.froe.storage.range.admission.WriteAttempt;
import io.froe.storage.range.admission.WriteSet;
import io.froe.storage.token.WriteToken;
import org.jspecify.annotations.Nullable;

/**
 * A valid write that awaits the decision of {@link WriteAdmission}.
 *
 * @param rowKey empty for a drop of rows
 * @param schemaVersion the version of the schema with which the write was validated
 */
public record PendingWrite(
    ByteString rowKey,
    WriteSet writeSet,
    @Nullable WriteToken token,
    long schemaVersion,
    WriteAttempt attempt) {}
