/**
 * The sockets behind {@code io.froe.transport.frames}. A frame is a big-endian i32 length and its
 * bytes.
 */
package io.froe.rpc.server.frames;
