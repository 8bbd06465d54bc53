package io.froe.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.RowFilter;
import com.google.bigtable.v2.RowRange;
import com.google.protobuf.ByteString;
import io.froe.cli.command.ByteText;
import io.froe.protocol.TableDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select rows and cells. */
public final class ScanOptions {
  public static final RowFilter STRIP_VALUES =
      RowFilter.newBuilder().setStripValueTransformer(true).build();

  @Option(names = "--prefix", paramLabel = "KEY", description = "Only rows with this prefix.")
  private ByteString prefix = ByteString.EMPTY;

  @Option(names = "--start", paramLabel = "KEY", description = "First row key, inclusive.")
  private ByteString startKey = ByteString.EMPTY;

  @Option(names = "--end", paramLabel = "KEY", description = "Last row key, exclusive.")
  private ByteString endKey = ByteString.EMPTY;

  @Option(
      names = "--column",
      paramLabel = "FAMILY[:QUALIFIER]",
      description = "Only this family or column. Repeatable.")
  private List<String> columns = new ArrayList<>();

  @Option(names = "--versions", paramLabel = "N", description = "Only a column's newest N cells.")
  private @Nullable Integer versionCount;

  @Option(names = "--limit", paramLabel = "N", description = "At most N rows.")
  private @Nullable Long rowLimit;

  /** Returns the request, in which {@code lastFilters} follow those of the options. */
  public ReadRowsRequest.Builder buildRequest(TableDescriptor table, RowFilter... lastFilters) {
    ReadRowsRequest.Builder request = ReadRowsRequest.newBuilder();
    if (rowLimit != null) {
      checkArgument(rowLimit > 0, "--limit is %s, expected at least 1", rowLimit);
      request.setRowsLimit(rowLimit);
    }
    if (!prefix.isEmpty()) {
      checkArgument(startKey.isEmpty() && endKey.isEmpty(), "--prefix excludes --start and --end");
      request.getRowsBuilder().addRowRanges(buildRange(prefix, findPrefixEnd(prefix)));
    } else if (!startKey.isEmpty() || !endKey.isEmpty()) {
      request.getRowsBuilder().addRowRanges(buildRange(startKey, endKey));
    }
    List<RowFilter> filters = new ArrayList<>();
    if (!columns.isEmpty()) {
      filters.add(buildColumnFilter(new CellWriter(table).getFamilyNames()));
    }
    if (versionCount != null) {
      checkArgument(versionCount > 0, "--versions is %s, expected at least 1", versionCount);
      filters.add(RowFilter.newBuilder().setCellsPerColumnLimitFilter(versionCount).build());
    }
    filters.addAll(List.of(lastFilters));
    if (filters.size() == 1) {
      request.setFilter(filters.get(0));
    } else if (!filters.isEmpty()) {
      request.getFilterBuilder().getChainBuilder().addAllFilters(filters);
    }
    return request;
  }

  private RowFilter buildColumnFilter(Set<String> familyNames) {
    RowFilter.Interleave.Builder alternatives = RowFilter.Interleave.newBuilder();
    for (String column : columns.stream().distinct().toList()) {
      List<String> parts = List.of(column.split(":", 2));
      String family = parts.get(0);
      CellWriter.checkFamilyArgument(familyNames, family);
      if (parts.size() == 1) {
        alternatives.addFiltersBuilder().getColumnRangeFilterBuilder().setFamilyName(family);
      } else if (!columns.contains(family)) {
        ByteString qualifier = ByteText.parseBytes(parts.get(1));
        alternatives
            .addFiltersBuilder()
            .getColumnRangeFilterBuilder()
            .setFamilyName(family)
            .setStartQualifierClosed(qualifier)
            .setEndQualifierOpen(qualifier.concat(ByteString.copyFrom(new byte[1])));
      }
    }
    return alternatives.getFiltersCount() == 1
        ? alternatives.getFilters(0)
        : RowFilter.newBuilder().setInterleave(alternatives).build();
  }

  private static RowRange buildRange(ByteString start, ByteString end) {
    RowRange.Builder range = RowRange.newBuilder().setStartKeyClosed(start);
    return (end.isEmpty() ? range : range.setEndKeyOpen(end)).build();
  }

  private static ByteString findPrefixEnd(ByteString prefix) {
    byte[] bytes = prefix.toByteArray();
    for (int index = bytes.length - 1; index >= 0; index--) {
      if (++bytes[index] != 0) {
        return ByteString.copyFrom(bytes, 0, index + 1);
      }
    }
    return ByteString.EMPTY;
  }
}
