package io.froe.storage.cell;

/**
 * The part of a source that a {@link RunCursor} reads.
 *
 * @param startKey inclusive, and not empty
 * @param endKey exclusive; empty for no bound
 * @param readPoint later entries are invisible
 * @param bufferBytes see {@link CellCursor#setBufferLimit}
 */
public record RunRequest(
    byte[] startKey,
    byte[] endKey,
    CellSelection selection,
    Sequence readPoint,
    ReadMode readMode,
    int bufferBytes,
    MemoryMeter meter) {

  RunRequest withKeys(byte[] newStartKey, byte[] newEndKey) {
    return new RunRequest(
        newStartKey, newEndKey, selection, readPoint, readMode, bufferBytes, meter);
  }
}
