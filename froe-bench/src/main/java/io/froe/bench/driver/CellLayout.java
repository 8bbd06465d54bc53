package io.froe.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Locale;

/** Divides the value of a row evenly among cells. Read in order, they give the value again. */
public final class CellLayout {
  public static final CellLayout SINGLE_CELL = new CellLayout(1);

  private static final int MAX_CELL_COUNT = 1000;

  private final byte[][] qualifiers;

  public CellLayout(int cellCount) {
    if (cellCount < 1 || cellCount > MAX_CELL_COUNT) {
      throw new IllegalArgumentException(
          "--cells must be from 1 to " + MAX_CELL_COUNT + ", got " + cellCount);
    }
    qualifiers = new byte[cellCount][];
    for (int index = 0; index < cellCount; index++) {
      qualifiers[index] =
          (cellCount == 1 ? TableDriver.QUALIFIER : String.format(Locale.ROOT, "metric%03d", index))
              .getBytes(UTF_8);
    }
  }

  public int getCellCount() {
    return qualifiers.length;
  }

  public byte[] getQualifier(int cellIndex) {
    return qualifiers[cellIndex];
  }

  /** Returns the part of {@code value} that belongs to a cell. */
  public byte[] sliceValue(byte[] value, int cellIndex) {
    return qualifiers.length == 1
        ? value
        : Arrays.copyOfRange(
            value,
            (int) ((long) value.length * cellIndex / qualifiers.length),
            (int) (value.length * (cellIndex + 1L) / qualifiers.length));
  }
}
