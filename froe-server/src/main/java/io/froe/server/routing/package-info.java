/** Relays the coordinator's routes to clients. */
package io.froe.server.routing;
