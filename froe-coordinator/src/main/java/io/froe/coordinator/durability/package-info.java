/**
 * Checks that every file which the catalog needs has three usable replicas, and repairs what the
 * file store does not repair by itself.
 */
package io.froe.coordinator.durability;
