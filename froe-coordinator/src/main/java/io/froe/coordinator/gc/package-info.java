/**
 * Deletes the files of table servers that durable records have made unreachable. Depends on {@code
 * catalog} and {@code store}.
 */
package io.froe.coordinator.gc;
