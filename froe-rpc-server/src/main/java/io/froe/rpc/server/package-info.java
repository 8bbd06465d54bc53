/** The gRPC server of a node. */
package io.froe.rpc.server;
