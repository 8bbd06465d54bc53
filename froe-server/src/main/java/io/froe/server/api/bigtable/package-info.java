/**
 * The Bigtable v2 data API. It hands every request to the client's dispatcher, which reaches local
 * and remote ranges alike, so it depends on the client and not on storage.
 */
package io.froe.server.api.bigtable;
