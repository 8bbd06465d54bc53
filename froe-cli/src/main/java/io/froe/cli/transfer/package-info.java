/** Import and export of CSV and JSON Lines. Depends on data and command. */
package io.froe.cli.transfer;
