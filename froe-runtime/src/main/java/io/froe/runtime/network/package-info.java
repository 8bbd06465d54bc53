/** Probes of TCP ports, which a host's kernel answers even while the process is paused. */
package io.froe.runtime.network;
