/** Concurrent writers of the same rows, alone and beside a distant client. */
package io.froe.bench.busyrows;
