/** The order of keys, which clients and storage share. Depends on protobuf only. */
package io.froe.protocol.keys;
