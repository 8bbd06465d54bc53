/** Reserves the memory of a request before it is parsed. */
package io.froe.server.api.admission;
