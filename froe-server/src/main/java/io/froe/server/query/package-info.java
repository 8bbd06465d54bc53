/**
 * PrepareQuery and ExecuteQuery: the server that receives a query fetches pages from the owners of
 * its ranges, and merges them.
 */
package io.froe.server.query;
