/** Starts, inspects and stops the processes of a cluster. Depends on admin and daemon. */
package io.froe.cli.cluster;
