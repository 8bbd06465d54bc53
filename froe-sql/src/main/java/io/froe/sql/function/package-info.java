/** Scalar functions and operators: their signatures and their evaluation. */
package io.froe.sql.function;
