/**
 * Delivers operations to range owners: coalescing, holding, retries and idempotency tokens. Shared
 * by the client and the servers' forwarding. Depends on routing, protocol and transport.
 */
package io.froe.client.dispatch;
