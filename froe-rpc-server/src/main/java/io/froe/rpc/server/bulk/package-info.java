/** Large transfers between nodes, on plain sockets. */
package io.froe.rpc.server.bulk;
