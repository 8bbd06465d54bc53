/**
 * The real coordinator, server and client in a deterministic simulation: a cluster for scripted
 * tests, and randomized runs. Depends on history, on the simulation runtime and on the product.
 */
package io.froe.testing.simulation;
