package io.froe.runtime.filestore;

/**
 * One entry of a directory.
 *
 * @param length exact only for a file that was closed before the listing
 */
public record FileEntry(String name, boolean isDirectory, long length) {}
