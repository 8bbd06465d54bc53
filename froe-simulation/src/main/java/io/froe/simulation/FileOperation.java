package io.froe.simulation;

/** The calls of the file store into which faults can be injected. */
public enum FileOperation {
  CREATE_DIRECTORIES,
  CREATE_FILE,
  OPEN,
  LIST,
  EXISTS,
  RENAME,
  DELETE,
  IS_CLOSED,
  GET_REPLICAS,
  SEGMENT_METADATA,
  FENCE_REPLICA,
  SYNC,
  CLOSE,
  READ,
  /** A read or an inspection of one replica of a segment. */
  SEGMENT_REQUEST;

  /** Whether the NameNode syncs an edit for it. */
  boolean isEdit() {
    return this == CREATE_DIRECTORIES || this == CREATE_FILE || this == RENAME || this == DELETE;
  }

  boolean needsNameNode() {
    return this != SYNC && this != READ && this != FENCE_REPLICA && this != SEGMENT_REQUEST;
  }
}
