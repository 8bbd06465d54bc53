/** Writes the files that run a cluster on separate machines. Depends on cluster. */
package io.froe.cli.deploy;
