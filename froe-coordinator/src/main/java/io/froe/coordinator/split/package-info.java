/**
 * The queue of log split tasks: claims, deadlines, and the list of finished outputs. Its state is
 * soft, and is relearned from the workers after a takeover. Depends on the protocol and on the
 * split settings, and not on the catalog.
 */
package io.froe.coordinator.split;
