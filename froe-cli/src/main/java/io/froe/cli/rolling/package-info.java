/** Restarts a serving cluster in steps, as for an upgrade. Depends on cluster and admin. */
package io.froe.cli.rolling;
