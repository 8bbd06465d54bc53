/**
 * Keeps a server's ranges equal to the coordinator's assignments, and schedules their flushes and
 * compactions. Depends on storage, transport and routing, and on no other server package.
 */
package io.froe.server.hosting;
