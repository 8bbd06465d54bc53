/** Ports, threads and polling for real processes. Simulated code must not use it. */
package io.froe.runtime.process;
