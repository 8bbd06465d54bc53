/**
 * Sends long responses at the pace of their clients, within one memory budget. Depends on gRPC and
 * the runtime only.
 */
package io.froe.server.api.stream;
