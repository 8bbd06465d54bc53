/** The state of one operation across its attempts, without threads, timers or I/O. */
package io.froe.client.dispatch.attempt;
