package io.froe.testing.chaos;

import java.io.IOException;

/**
 * One kind of fault.
 *
 * @param destroysReplicas it is injected only while every block has three replicas
 */
record Fault(String name, boolean destroysReplicas, Injector injector) {
  /** The steps of the fault. */
  interface Injector {
    void injectFault(Injection injection) throws IOException;
  }
}
