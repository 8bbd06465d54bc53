package io.froe.storage.cell;

/** The kind of an entry. Within one column, entries sort by {@link #getCode}, cells last. */
public enum EntryType {
  /** Masks earlier entries of a key interval. Stored under the empty row key. */
  DROP_ROW_RANGE(1),
  /** Puts a schema version's GC rules in force for a key interval. Under the empty row key. */
  GC_RULE_CHANGE(2),
  DELETE_ROW(3),
  DELETE_FAMILY(4),
  DELETE_COLUMN(5),
  DELETE_TIME_RANGE(6),
  /** A cell that replaces earlier cells of the same timestamp. */
  PUT(7),
  /** Combined with earlier cells of the same timestamp; see {@link AggregateInputs}. */
  AGGREGATE_INPUT(8);

  private static final EntryType[] TYPES = values();

  private final int code;

  EntryType(int code) {
    this.code = code;
  }

  /** Returns the stored byte. */
  public int getCode() {
    return code;
  }

  /** Returns whether entries of this type carry a cell's value. */
  public boolean isCell() {
    return code >= PUT.code;
  }

  public static boolean isValidCode(int code) {
    return code >= 1 && code <= TYPES.length;
  }

  public static EntryType forCode(int code) {
    return TYPES[code - 1];
  }
}
