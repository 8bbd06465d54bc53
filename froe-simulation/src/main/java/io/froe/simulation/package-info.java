/**
 * Deterministic implementations of the injected interfaces: environment, file store, scratch store,
 * network and lock service. Depends on runtime and transport, and on no other product code.
 */
package io.froe.simulation;
