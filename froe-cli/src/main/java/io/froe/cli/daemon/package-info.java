/** The commands that run a daemon and list the settings. Depends on the daemon module. */
package io.froe.cli.daemon;
