/** Bounds the memory and the calls that a server's connections hold. */
package io.froe.rpc.server.limit;
