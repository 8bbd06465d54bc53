/**
 * SQL types, their values in memory and between servers, errors, and the accounting of a query's
 * resources.
 */
package io.froe.sql.value;
