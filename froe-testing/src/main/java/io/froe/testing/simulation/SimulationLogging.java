package io.froe.testing.simulation;

import io.froe.simulation.Simulation;
import org.apache.log4j.AppenderSkeleton;
import org.apache.log4j.Level;
import org.apache.log4j.Logger;
import org.apache.log4j.spi.LoggingEvent;

/** Controls the product's log messages, which all simulations of a JVM share. */
final class SimulationLogging {
  private static final String PRODUCT_LOGGER = "io.froe";

  private SimulationLogging() {}

  static void disableLogging() {
    Logger.getLogger(PRODUCT_LOGGER).setLevel(Level.OFF);
  }

  /** Sends the messages to the trace of {@code simulation}, which must be the only one running. */
  static void redirectToTrace(Simulation simulation) {
    Logger logger = Logger.getLogger(PRODUCT_LOGGER);
    logger.setLevel(Level.DEBUG);
    logger.setAdditivity(false);
    logger.removeAllAppenders();
    logger.addAppender(
        new AppenderSkeleton() {
          @Override
          protected void append(LoggingEvent event) {
            String cause =
                event.getThrowableInformation() == null
                    ? ""
                    : ": " + event.getThrowableInformation().getThrowable();
            simulation.writeTrace(() -> event.getLevel() + " " + event.getMessage() + cause);
          }

          @Override
          public void close() {}

          @Override
          public boolean requiresLayout() {
            return false;
          }
        });
  }
}
