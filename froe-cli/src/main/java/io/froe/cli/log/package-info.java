/** Prints log files straight from the file store. Depends on command and storage. */
package io.froe.cli.log;
