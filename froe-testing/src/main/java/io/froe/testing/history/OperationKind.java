package io.froe.testing.history;

/** What an operation does to its row. {@link RowState#applyOperation} is the specification. */
public enum OperationKind {
  READ,
  PUT,
  PUT_WITH_SERVER_TIME,
  /** Many small puts and nothing else, which servers store in a packed form. */
  PUT_SMALL_CELLS,
  DELETE_CELLS,
  DELETE_ROW,
  /** DropRowRange with a prefix that only this row has. */
  DROP_ROW_RANGE,
  INCREMENT,
  COMPARE_AND_SET
}
