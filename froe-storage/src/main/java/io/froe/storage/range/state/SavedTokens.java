package io.froe.storage.range.state;

import com.google.protobuf.UnsafeByteOperations;
import io.froe.protocol.RangeWork;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.context.RangeSettings;
import io.froe.storage.range.file.FileReference;
import io.froe.storage.token.TokenTable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the idempotency tokens in the metadata of data files. */
public final class SavedTokens {
  private static final Logger logger = LoggerFactory.getLogger(SavedTokens.class);

  private SavedTokens() {}

  /** Reads and merges the tokens of {@code files}, and drops the expired ones. Blocks. */
  public static TokenTable readTokens(RangeCore core, List<FileReference> files)
      throws IOException {
    TokenTable tokens = new TokenTable();
    for (FileReference file : files) {
      if (file.getDescriptor().getStatistics().getLastTokenSeconds() > 0) {
        TokenTable fileTokens =
            TokenTable.parseFrom(UnsafeByteOperations.unsafeWrap(file.readMetadata()));
        // Each file can hold the tokens of a whole window.
        fileTokens.expireTokens(RangeTokens.getCutoffSeconds(core));
        tokens.mergeSaved(
            fileTokens,
            core.getContext().getTokenMemory().getHeadroomBytes(),
            TimeUnit.MICROSECONDS.toSeconds(core.getTokenMicros()));
        core.getContext().getTokenMemory().limitInheritedDigests(tokens.getRecentWrites());
      }
    }
    return tokens;
  }

  /**
   * Passes the tokens of all committed files to {@code receiver}, on a pool. The future also
   * completes, after a delay, if they cannot be read.
   */
  static CompletableFuture<Void> startLoad(RangeCore core, Consumer<TokenTable> receiver) {
    CompletableFuture<Void> load = new CompletableFuture<>();
    core.getContext()
        .getMetadataExecutor()
        .execute(
            () -> {
              loadTokens(core, receiver);
              load.complete(null);
            });
    return load;
  }

  private static void loadTokens(RangeCore core, Consumer<TokenTable> receiver) {
    RangeContext context = core.getContext();
    try (CommittedFiles committed = core.tryRetainFiles()) {
      if (committed != null) {
        context.getEnvironment().reachProbe("token.load-history");
        receiver.accept(
            core.runWork(
                RangeWork.Kind.OPEN, "step=tokens", () -> readTokens(core, committed.files())));
      }
    } catch (IOException e) {
      logger.warn("{} cannot read its saved tokens; writes that need them wait", core, e);
      context.getEnvironment().sleep(context.getSettings().get(RangeSettings.METADATA_RETRY_DELAY));
    }
  }
}
