/**
 * Decides when a server is fenced, and drives its recovery from the fence to the retirement of its
 * log. Depends on {@code catalog}, {@code store}, {@code session}, {@code assignment} and {@code
 * split}.
 */
package io.froe.coordinator.recovery;
