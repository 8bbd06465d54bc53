/** Hooks in gRPC's HTTP/2 connections. */
package io.froe.rpc.server.http2;
