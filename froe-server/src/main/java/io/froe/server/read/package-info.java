/** Reads pages of rows from this server's ranges. Depends on storage and filter. */
package io.froe.server.read;
