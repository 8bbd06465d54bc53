/**
 * Compiles the queries of the Bigtable API, and converts types and values to and from its messages.
 */
package io.froe.sql.api;
