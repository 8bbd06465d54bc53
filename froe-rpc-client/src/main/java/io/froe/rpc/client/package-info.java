/** The gRPC channels of applications and nodes. */
package io.froe.rpc.client;
