package io.froe.server.api.bigtable;

import io.grpc.Metadata;

/** The client libraries that need special treatment. */
enum ClientLibrary {
  PYTHON_CLASSIC,
  PYTHON_DATA,
  NODE,
  OTHER;

  private static final Metadata.Key<String> CLIENT_HEADER =
      Metadata.Key.of("x-goog-api-client", Metadata.ASCII_STRING_MARSHALLER);

  /** The header is, for example, "gl-python/3.12.1 grpc/1.62.2 gccl/2.26.0-data-async". */
  static ClientLibrary findLibrary(Metadata headers) {
    String client = headers.get(CLIENT_HEADER);
    if (client != null && client.contains("gl-node/")) {
      return NODE;
    }
    if (client == null || !client.contains("gl-python/")) {
      return OTHER;
    }
    return client.contains("-data") ? PYTHON_DATA : PYTHON_CLASSIC;
  }
}
