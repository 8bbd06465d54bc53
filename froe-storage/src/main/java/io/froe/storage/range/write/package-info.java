/**
 * The validation and encoding of writes, and the evaluation of conditional ones, without the range
 * lock.
 */
package io.froe.storage.range.write;
