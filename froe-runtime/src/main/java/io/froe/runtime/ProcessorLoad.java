package io.froe.runtime;

/**
 * Shares of the time of the processors that a process may use, from 0 to 1.
 *
 * @param saturation the part that was not idle, which includes {@code stolenShare}
 * @param stolenShare the part in which a hypervisor withheld a processor that had work
 */
public record ProcessorLoad(double saturation, double stolenShare) {
  public static final ProcessorLoad UNKNOWN = new ProcessorLoad(0, 0);
}
