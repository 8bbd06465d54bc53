/** Parses the text of a query into a syntax tree. {@code Sql.g4} has the grammar. */
package io.froe.sql.syntax;
