/** The {@code demo} command: a small recovery benchmark. Depends on recovery and cluster. */
package io.froe.bench.demo;
