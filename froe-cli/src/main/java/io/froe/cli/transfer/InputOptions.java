package io.froe.cli.transfer;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that describe an {@link InputFile}. */
final class InputOptions {
  /** What to do if lines give one cell different values. */
  enum DuplicateHandling {
    REFUSE,
    LAST
  }

  /** The meaning of 8 characters in a CSV field or in "cells" for an aggregate family. */
  enum AggregateText {
    DECIMAL,
    BYTES
  }

  @Option(names = "--format", paramLabel = "csv|jsonl", description = FileFormat.DESCRIPTION)
  @Nullable FileFormat format;

  @Option(names = "--encoding", paramLabel = "NAME", description = "Encoding (default: UTF-8).")
  Charset charset = StandardCharsets.UTF_8;

  @Option(
      names = "--family",
      paramLabel = "NAME",
      description = "Family of the columns that name none (default: the table's only family).")
  String family = "";

  @Mixin KeyOptions key = new KeyOptions();
  @Mixin TimestampOptions timestamps = new TimestampOptions();

  @Option(
      names = "--duplicates",
      paramLabel = "refuse|last",
      description = "Different values for one row key, column and timestamp (default: refuse).")
  DuplicateHandling duplicates = DuplicateHandling.REFUSE;

  @Option(names = "--allow-partial", description = "Accept a truncated or filtered export.")
  boolean allowsPartialExport;

  @Option(
      names = "--aggregate-text",
      paramLabel = "decimal|bytes",
      description = "Meaning of a string of 8 bytes in CSV or \"cells\" for an aggregate family.")
  @Nullable AggregateText aggregateText;

  @Mixin CsvOptions csv = new CsvOptions();
}
