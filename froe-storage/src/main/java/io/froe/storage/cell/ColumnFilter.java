package io.froe.storage.cell;

import com.google.protobuf.ByteString;
import java.io.IOException;

/** Selects whole columns, with the same result in every row. */
@FunctionalInterface
public interface ColumnFilter {
  boolean containsColumn(int familyId, ByteString qualifier) throws IOException;
}
