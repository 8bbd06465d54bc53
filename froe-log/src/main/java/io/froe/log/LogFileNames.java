package io.froe.log;

import com.google.common.base.Strings;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of the files in a log directory. */
public final class LogFileNames {
  public static final long FIRST_FILE_NUMBER = 1;

  private static final Pattern LOG_FILE_NAME = Pattern.compile("([0-9]{10,18})\\.log");

  private LogFileNames() {}

  public static String getPath(String directory, long fileNumber) {
    return directory + "/" + Strings.padStart(Long.toString(fileNumber), 10, '0') + ".log";
  }

  /** Returns the number of the writer's file called {@code name}; empty for any other name. */
  public static OptionalLong parseFileNumber(String name) {
    Matcher matcher = LOG_FILE_NAME.matcher(name);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  /** Returns whether {@code name} is a file below {@code firstFileNumber}, or a copy of one. */
  public static boolean isTrimmed(String name, long firstFileNumber) {
    Matcher matcher = LOG_FILE_NAME.matcher(name);
    return matcher.lookingAt() && Long.parseLong(matcher.group(1)) < firstFileNumber;
  }

  /** Returns the path of one attempt to copy a part of the file at {@code path}. */
  public static String getCopyPath(String path, long attemptId) {
    return path + ".copy-" + Long.toHexString(attemptId);
  }
}
