package io.froe.storage.series;

/**
 * The stored streams of one block, in the first {@code length} bytes of {@code bytes}.
 *
 * @param contentLength bounds the decoded strings
 * @param hasDirectory false in the series blocks of SSTable version 2
 */
public record Payload(byte[] bytes, int length, int contentLength, boolean hasDirectory) {}
