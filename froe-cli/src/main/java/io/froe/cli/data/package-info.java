/** The commands for tables, families and rows. Depends on command and the client. */
package io.froe.cli.data;
