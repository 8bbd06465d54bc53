/**
 * The Bigtable table admin API, and the proxy for Froe's admin service. Depends on hosting and api.
 */
package io.froe.server.admin;
