/**
 * Assembles a table server's data services. Depends on its subpackages, hosting and the client's
 * routing code.
 */
package io.froe.server.api;
