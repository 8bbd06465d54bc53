/** Aggregate functions, whose partial states can be serialized and merged. */
package io.froe.sql.aggregate;
