/** Resolves the names and checks the types of a syntax tree, and converts it to a logical plan. */
package io.froe.sql.analysis;
