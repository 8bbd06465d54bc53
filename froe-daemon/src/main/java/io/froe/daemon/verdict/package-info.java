/** The cluster's verdict, which the status page, the command line, readiness and metrics share. */
package io.froe.daemon.verdict;
