/**
 * Executes requests on this server's own ranges, and relays routes to clients. Depends on storage,
 * hosting, filter and the client's routing types.
 */
package io.froe.server.api.direct;
