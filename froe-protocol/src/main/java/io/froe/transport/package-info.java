/** The injected network, and its gRPC implementation. Depends on runtime and protocol. */
package io.froe.transport;
