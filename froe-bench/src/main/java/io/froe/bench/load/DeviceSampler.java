package io.froe.bench.load;

import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntToDoubleFunction;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;

/** Draws devices from a set, each in proportion to its share of the traffic. Thread-safe. */
public final class DeviceSampler {
  private static final double ZIPF_EXPONENT = 0.99;

  private final int[] devices;
  private final double totalWeight;
  private final DiscreteSampler sampler;

  /** The distribution of traffic over all devices. */
  public enum Skew {
    UNIFORM,
    ZIPF,
    /** 1% of the devices send half of the traffic. */
    HOT
  }

  public DeviceSampler(int[] devices, Skew skew) {
    this.devices = devices;
    IntToDoubleFunction getWeight =
        switch (skew) {
          case UNIFORM -> device -> 1;
          case ZIPF -> device -> Math.pow(device + 1, -ZIPF_EXPONENT);
          case HOT -> device -> device % 100 == 0 ? 99 : 1;
        };
    double[] weights = new double[devices.length];
    double sum = 0;
    for (int index = 0; index < devices.length; index++) {
      weights[index] = getWeight.applyAsDouble(devices[index]);
      sum += weights[index];
    }
    totalWeight = sum;
    UniformRandomProvider random = () -> ThreadLocalRandom.current().nextLong();
    sampler = AliasMethodDiscreteSampler.of(random, weights);
  }

  public int drawDevice() {
    return devices[sampler.sample()];
  }

  public int[] drawDevices(int count) {
    int[] result = new int[count];
    for (int index = 0; index < count; index++) {
      result[index] = drawDevice();
    }
    return result;
  }

  public double getTotalWeight() {
    return totalWeight;
  }
}
