/**
 * The streams to the table servers, and the soft state that their heartbeats carry. Depends on
 * {@code catalog} and {@code store}.
 */
package io.froe.coordinator.session;
