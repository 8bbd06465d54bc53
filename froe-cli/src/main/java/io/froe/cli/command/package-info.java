/** Options, output formats and errors that all commands share. Depends on config. */
package io.froe.cli.command;
