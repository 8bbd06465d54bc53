package io.froe.storage.cell;

import java.io.IOException;

/** A large value that stays in its file until it is needed. */
public interface DeferredValue {
  /** Reads the whole entry, which for a moment takes twice its length. Blocks. */
  Entry loadEntry() throws IOException;
}
