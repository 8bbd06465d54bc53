package io.froe.cli.transfer;

import com.google.common.base.Ascii;
import org.jspecify.annotations.Nullable;

/** The format of an imported or exported file. */
enum FileFormat {
  CSV,
  JSONL;

  static final String DESCRIPTION = "Format (default: csv for .csv, .tsv and .txt, or else jsonl).";

  static FileFormat selectFormat(@Nullable FileFormat option, String fileName) {
    if (option != null) {
      return option;
    }
    return Ascii.toLowerCase(fileName).matches(".*\\.(csv|tsv|txt)") ? CSV : JSONL;
  }
}
