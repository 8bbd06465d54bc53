package io.froe.rpc.server;

import io.grpc.Codec;
import io.grpc.Decompressor;
import io.grpc.Detachable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Gzip whose inflation a marshaller can leave to another thread. gRPC closes a message's stream
 * when the marshaller returns, and can itself detach only an uncompressed one.
 */
public final class DetachableGzip implements Decompressor {
  private static final ThreadLocal<@Nullable AtomicReference<InputStream>> DETACHED_STREAM =
      new ThreadLocal<>();

  private final Decompressor gzip = new Codec.Gzip();

  DetachableGzip() {}

  /** Returns the inflated bytes of an unread {@code message}, which the caller must close. */
  public static InputStream detachStream(InputStream message) throws IOException {
    AtomicReference<InputStream> detached = new AtomicReference<>(message);
    DETACHED_STREAM.set(detached);
    try {
      // gRPC calls the decompressor at the first use of a message.
      int unused = message.available();
    } finally {
      DETACHED_STREAM.remove();
    }
    return Objects.requireNonNull(detached.get());
  }

  @Override
  public String getMessageEncoding() {
    return gzip.getMessageEncoding();
  }

  @Override
  public InputStream decompress(InputStream compressed) throws IOException {
    AtomicReference<InputStream> detached = DETACHED_STREAM.get();
    if (detached == null) {
      return gzip.decompress(compressed);
    }
    InputStream content = ((Detachable) compressed).detach();
    try {
      detached.set(gzip.decompress(content));
    } catch (IOException e) {
      content.close();
      throw e;
    }
    return InputStream.nullInputStream();
  }
}
