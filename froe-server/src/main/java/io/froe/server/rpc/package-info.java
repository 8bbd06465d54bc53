/**
 * Receives the requests for this server's own ranges, and dispatches them to {@code read} and
 * {@code write}.
 */
package io.froe.server.rpc;
