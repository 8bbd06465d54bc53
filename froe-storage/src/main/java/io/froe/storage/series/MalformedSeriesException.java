package io.froe.storage.series;

import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.util.function.Supplier;

/** A payload is not one that an encoder of this package wrote. */
public final class MalformedSeriesException extends IOException {
  private MalformedSeriesException(RuntimeException cause) {
    super("malformed series block: " + cause, cause);
  }

  /** Runs {@code decoder}, and converts the exceptions of a {@link StreamReader}. */
  static <T> T decodeChecked(Supplier<T> decoder) throws MalformedSeriesException {
    try {
      return decoder.get();
    } catch (IllegalArgumentException | IndexOutOfBoundsException | ZstdException e) {
      throw new MalformedSeriesException(e);
    }
  }
}
