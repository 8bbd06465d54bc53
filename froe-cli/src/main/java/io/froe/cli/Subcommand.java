package io.froe.cli;

import java.util.concurrent.Callable;

/**
 * A top-level command of {@code bin/froe} from another module, found by {@link
 * java.util.ServiceLoader}. An implementation is a public class with picocli's {@code Command}
 * annotation and a public constructor without parameters. {@link #call} returns the exit code.
 */
public interface Subcommand extends Callable<Integer> {}
