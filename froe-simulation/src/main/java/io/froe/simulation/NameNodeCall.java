package io.froe.simulation;

/**
 * The calls that the HDFS client makes in a file operation, beside the one with its effect. {@code
 * NameNodeCallsIT} has the real sequences.
 */
enum NameNodeCall {
  ADD_BLOCK,
  FSYNC,
  COMPLETE,
  SET_TIMES,
  SET_ATTRIBUTE,
  GET_ATTRIBUTES;

  boolean isEdit() {
    return this != GET_ATTRIBUTES;
  }
}
