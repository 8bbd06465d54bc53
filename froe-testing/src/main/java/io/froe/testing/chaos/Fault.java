package io.froe.testing.chaos;

import java.io.IOException;

/** One kind of fault. */
record Fault(String name, Injector injector) {
  /** The steps of the fault. */
  interface Injector {
    void injectFault(Injection injection) throws IOException;
  }
}
