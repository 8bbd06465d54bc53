package io.froe.daemon;

import io.froe.hdfs.datanode.FencedReplicaException;
import org.apache.log4j.spi.Filter;
import org.apache.log4j.spi.LoggingEvent;
import org.apache.log4j.spi.ThrowableInformation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces Hadoop's stack trace for a fenced writer by one line. Each coordinator's warm-up causes
 * some, and a fence is no error of the DataNode.
 */
final class FenceErrorFilter extends Filter {
  private static final Logger logger = LoggerFactory.getLogger(FenceErrorFilter.class);

  @Override
  public int decide(LoggingEvent event) {
    ThrowableInformation failure = event.getThrowableInformation();
    if (failure != null && failure.getThrowable() instanceof FencedReplicaException refusal) {
      logger.info("Refused a sync: {}", refusal.getMessage());
      return DENY;
    }
    return NEUTRAL;
  }
}
