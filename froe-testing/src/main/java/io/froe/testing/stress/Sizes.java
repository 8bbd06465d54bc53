package io.froe.testing.stress;

import java.util.Random;

/** Draws sizes, of which half are near their maximum and the others of any magnitude. */
final class Sizes {
  private Sizes() {}

  static int drawSize(Random random, long maximum) {
    double size =
        random.nextBoolean()
            ? maximum * random.nextDouble(0.7, 1)
            : Math.pow((double) maximum, random.nextDouble());
    return (int) Math.max(1, size);
  }
}
