/**
 * Runs the two parts of a plan: {@code PageExecution} on the owner of a range, and {@code
 * MergeExecution} on the server that received the query.
 */
package io.froe.sql.execution;
