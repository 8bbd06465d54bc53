/** Validates and evaluates Bigtable row filters. Depends only on the storage row types. */
package io.froe.server.filter;
