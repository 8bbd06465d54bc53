package io.froe.storage.range.state;

import io.froe.protocol.DataFile;
import io.froe.protocol.PendingLog;
import io.froe.protocol.SequenceNumber;
import io.froe.storage.cell.CellSource;
import io.froe.storage.token.TokenTable;
import java.util.List;

/**
 * All edits of a range's pending logs that follow its flushed sequence number.
 *
 * @param sources edits in memory; sources and files may overlap in keys and in sequence numbers
 * @param files edits that were written to uncommitted data files, which the first flush commits
 * @param lastSequence the last replayed edit; ignored if it is not after the flushed one
 * @param coveredLogs all pending logs of the range
 * @param tokens the tokens of the replayed edits
 * @param maxServerTimestamp the highest server-assigned timestamp of the replayed edits, or 0
 * @param memoryBytes the size of {@code sources} and {@code tokens}, which the range adds to the
 *     server's memory use
 * @param releaseAction runs once, and must not block, after the run's flush is committed or its
 *     range is dropped; it closes the attempts of {@code files}. Reads that started earlier may
 *     still use {@code sources}.
 */
public record RecoveredRun(
    List<? extends CellSource> sources,
    List<DataFile> files,
    SequenceNumber lastSequence,
    List<PendingLog> coveredLogs,
    TokenTable tokens,
    long maxServerTimestamp,
    long memoryBytes,
    Runnable releaseAction) {}
