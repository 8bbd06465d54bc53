package io.froe.testing.stress;

import static io.froe.testing.stress.Sizes.drawSize;
import static java.util.Collections.nCopies;

import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;

/** Draws filters within the size limit that are costly to compile or to apply. */
final class ExtremeFilters {
  private static final RowFilter PASS_ALL = RowFilter.newBuilder().setPassAllFilter(true).build();
  private static final RowFilter STRIP_VALUE =
      RowFilter.newBuilder().setStripValueTransformer(true).build();

  private ExtremeFilters() {}

  static RowFilter drawFilter(Random random) {
    return switch (random.nextInt(9)) {
      case 0 ->
          createInterleave(
              nCopies(
                  drawSize(random, 1000), createRegex("(a{1000}){" + drawSize(random, 100) + "}")));
      case 1 -> createRegex("(.{0,1000}b){" + drawSize(random, 99) + "}");
      case 2 -> createRegex("(?s)" + "(.*.)".repeat(drawSize(random, 4000)));
      case 3 -> {
        int depth = drawSize(random, 190);
        yield createRegex("(" + "(".repeat(depth) + "a" + ")".repeat(depth) + "){1000}");
      }
      case 4 -> createRegex("(?i)" + "\\pL".repeat(drawSize(random, 6000)));
      case 5 -> createRegex("(?s)((.*.){1000}){" + drawSize(random, 20) + "}b");
      case 6 -> createChain(nCopies(drawSize(random, 22), createInterleave(nCopies(2, PASS_ALL))));
      case 7 -> createInterleave(nCopies(drawSize(random, 4000), STRIP_VALUE));
      default -> PASS_ALL;
    };
  }

  private static RowFilter createRegex(String regex) {
    return RowFilter.newBuilder().setValueRegexFilter(ByteString.copyFromUtf8(regex)).build();
  }

  private static RowFilter createChain(List<RowFilter> filters) {
    return RowFilter.newBuilder()
        .setChain(RowFilter.Chain.newBuilder().addAllFilters(filters))
        .build();
  }

  private static RowFilter createInterleave(List<RowFilter> filters) {
    return RowFilter.newBuilder()
        .setInterleave(RowFilter.Interleave.newBuilder().addAllFilters(filters))
        .build();
  }
}
