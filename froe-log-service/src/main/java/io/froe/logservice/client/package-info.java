/** Writes, fences, reads and repairs segments, and presents them as log files. */
package io.froe.logservice.client;
