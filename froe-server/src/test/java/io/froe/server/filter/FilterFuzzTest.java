package io.froe.server.filter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.bigtable.v2.RowFilter;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.TableDescriptor;
import io.froe.simulation.Fuzzer;
import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.cell.EntryType;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.Sequence;
import io.froe.storage.memtable.Memtable;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.RowResolver;
import io.froe.storage.row.TableSchema;
import io.grpc.Status;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FilterFuzzTest {
  private static final byte[] ROW = {'r', 'a', 'a', '\n', (byte) 0xB5, (byte) 0xFF};
  private static final TableSchema SCHEMA =
      new TableSchema(
          TableDescriptor.newBuilder()
              .addFamilies(FamilyDescriptor.newBuilder().setId(1).setName("f"))
              .build());
  private static final List<String> REGEX_TOKENS =
      Splitter.on(' ')
          .splitToList(
              "a r . * + ? | ( ) ( ) (?: (?i) (?s: (?U) (?P<n> (?< > [ ] [^ - [:alpha:] [a-z] { } , 0 9"
                  + " {0} {2} {30} {0,30} {30,} {1000} ^ $ \\ \\C \\Q \\E \\b \\z \\d \\W \\pL \\p{ \\x"
                  + " \\x{ \\xff \\777 \377 \265 \n");

  private final Memtable memtable = new Memtable();

  @BeforeEach
  void writeRow() {
    for (int length = 0; length <= ROW.length; length++) {
      EntryEncoder encoder =
          new EntryEncoder(0).setRow(ROW, 0, ROW.length).setSequence(1, 1, length);
      encoder.addEntry(EntryType.PUT, 1, ROW, 0, length / 2, length, ROW, 0, length);
      memtable.add(encoder.getBuffer(), 0);
    }
  }

  @Test
  void appliesOrRejectsMutatedMessages() throws IOException {
    Fuzzer.runSeeds(
        5000,
        random -> {
          RowFilter valid =
              TextFormat.parse(RandomFilters.createFilter(random, 2, true), RowFilter.class);
          byte[] message = Fuzzer.mutateOrTruncateBytes(valid.toByteArray(), random);
          return () -> applyFilter(RowFilter.parseFrom(message));
        });
  }

  @Test
  void appliesOrRejectsRandomExpressions() throws IOException {
    Fuzzer.runSeeds(
        5000,
        random -> {
          String regex =
              random
                  .ints(random.nextInt(1, 12), 0, REGEX_TOKENS.size())
                  .mapToObj(REGEX_TOKENS::get)
                  .collect(Collectors.joining());
          return () ->
              applyFilter(
                  RowFilter.newBuilder()
                      .setValueRegexFilter(ByteString.copyFrom(regex, ISO_8859_1))
                      .build());
        });
  }

  private void applyFilter(RowFilter filter) throws IOException {
    ReadBudget budget = new ReadBudget(ReadMode.BLOCKING);
    try {
      CompiledFilter compiled = CompiledFilter.compile(filter, SCHEMA, () -> 0, () -> 0, budget);
      new RowResolver(List.of(memtable), SCHEMA, Sequence.MAX, 0)
          .readRow(ROW, compiled.getHints(), budget);
    } catch (RuntimeException e) {
      if (Status.fromThrowable(e).getCode() != Status.Code.INVALID_ARGUMENT) {
        throw new AssertionError("filter=" + filter, e);
      }
      throw new IOException(e);
    }
  }
}
