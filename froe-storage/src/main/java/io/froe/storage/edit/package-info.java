/**
 * The edit, which is one atomic write to one range: its validation, its log record, and its
 * conversion to entries. Depends on {@code cell}, {@code row} and {@code token}.
 */
package io.froe.storage.edit;
