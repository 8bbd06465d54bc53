/** The background jobs of a range: flushes, compactions and the search for a split key. */
package io.froe.storage.range.maintenance;
