/** Finds out which release each member runs, and finalizes the cluster version. */
package io.froe.coordinator.version;
