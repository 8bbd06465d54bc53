/** Assembles a table server from its subpackages. None of them depends on this package. */
package io.froe.server;
