/** Applies writes to this server's ranges. Depends on storage, hosting and scheduling. */
package io.froe.server.write;
