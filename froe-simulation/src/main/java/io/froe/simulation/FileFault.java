package io.froe.simulation;

/** What happens to one call of the file store. */
public enum FileFault {
  /** The call throws and has no effect. */
  FAIL_BEFORE,
  /** The call takes effect and throws. */
  FAIL_AFTER,
  /** The call throws, and takes effect up to two seconds later. */
  FAIL_THEN_APPLY,
  /** The call takes effect after up to two seconds, and succeeds. */
  SLOW
}
