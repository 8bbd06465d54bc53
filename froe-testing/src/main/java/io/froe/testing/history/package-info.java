/**
 * One workload, recorder and checker for the simulation, for real processes and for separate
 * machines. It sees a cluster only as a client does. Depends on runtime, transport and client.
 */
package io.froe.testing.history;
