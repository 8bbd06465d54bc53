/** Connections between nodes that carry frames of bytes in both directions. */
package io.froe.transport.frames;
