/**
 * The coordinator process: election, takeover, and the wiring of one term. Depends on all its
 * subpackages, none of which depends on it.
 */
package io.froe.coordinator;
