package io.froe.testing.history;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.froe.testing.history.Operation.BatchPosition;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Operations in a temporary file, which ends with this object or its process. Not thread-safe. */
final class OperationFile implements Closeable {
  private static final int BUFFER_BYTES = 64 << 10;

  private final FileChannel channel;
  private final CodedOutputStream output;
  private long operationCount;

  /** Callers in futures drop exceptions, and a check without an operation would be wrong. */
  private @Nullable IOException writeFailure;

  OperationFile(Path directory) throws IOException {
    channel =
        FileChannel.open(
            Files.createTempFile(directory, "froe-history", null), READ, WRITE, DELETE_ON_CLOSE);
    output = CodedOutputStream.newInstance(Channels.newOutputStream(channel), BUFFER_BYTES);
  }

  long getOperationCount() {
    return operationCount;
  }

  /** If the write fails, {@link #forEachOperation} throws. */
  void addOperation(Operation operation) {
    try {
      if (writeFailure == null) {
        writeOperation(operation);
        operationCount++;
      }
    } catch (IOException e) {
      writeFailure = e;
    }
  }

  /** Passes the operations in the order of their addition. */
  void forEachOperation(Consumer<Operation> consumer) {
    try {
      if (writeFailure != null) {
        throw writeFailure;
      }
      output.flush();
      try {
        InputStream stream = Channels.newInputStream(channel.position(0));
        CodedInputStream input = CodedInputStream.newInstance(stream, BUFFER_BYTES);
        for (long index = 0; index < operationCount; index++) {
          input.resetSizeCounter();
          consumer.accept(readOperation(input));
        }
      } finally {
        channel.position(channel.size());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the history's temporary file: " + e, e);
    }
  }

  List<Operation> readOperations() {
    List<Operation> operations = new ArrayList<>();
    forEachOperation(operations::add);
    return operations;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void writeOperation(Operation operation) throws IOException {
    output.writeInt64NoTag(operation.id());
    output.writeStringNoTag(operation.row());
    output.writeStringNoTag(operation.kind().name());
    output.writeInt64NoTag(operation.expectedRegister());
    output.writeInt64NoTag(operation.startNanos());
    output.writeInt64NoTag(operation.endNanos());
    output.writeStringNoTag(operation.endpoint());
    output.writeStringNoTag(operation.outcome().name());
    output.writeInt64NoTag(operation.result());
    RowState state = operation.observedState();
    output.writeBoolNoTag(state != null);
    if (state != null) {
      output.writeInt64NoTag(state.register());
      output.writeInt64NoTag(state.stampedRegister());
      output.writeInt64NoTag(state.counter());
      output.writeInt64NoTag(state.sum());
    }
    BatchPosition position = operation.batchPosition();
    output.writeBoolNoTag(position != null);
    if (position != null) {
      output.writeInt64NoTag(position.batchId());
      output.writeInt32NoTag(position.entryIndex());
    }
  }

  private static Operation readOperation(CodedInputStream input) throws IOException {
    return new Operation(
        input.readInt64(),
        input.readString(),
        OperationKind.valueOf(input.readString()),
        input.readInt64(),
        input.readInt64(),
        input.readInt64(),
        input.readString(),
        Outcome.valueOf(input.readString()),
        input.readInt64(),
        input.readBool()
            ? new RowState(
                input.readInt64(), input.readInt64(), input.readInt64(), input.readInt64())
            : null,
        input.readBool() ? new BatchPosition(input.readInt64(), input.readInt32()) : null);
  }
}
