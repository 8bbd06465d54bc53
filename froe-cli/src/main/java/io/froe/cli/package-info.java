/** The entry point of {@code bin/froe}. Depends on every package below it. */
package io.froe.cli;
