package io.froe.server.scheduling;

import io.froe.protocol.RangeWork;
import io.froe.storage.range.context.WorkTracker;

/** A costly request that belongs to no range, and is a suspect if this server dies. Thread-safe. */
public final class TrackedRequest {
  private final WorkTracker tracker;
  private final RangeWork work;
  private final WorkTracker.Attempt attempt;

  /** Starts an attempt. {@code detail} is equal for all attempts of one request. */
  public TrackedRequest(WorkTracker tracker, String detail) {
    this.tracker = tracker;
    work = WorkTracker.createWork(RangeWork.Kind.REQUEST, detail);
    attempt = tracker.startMerge(work);
  }

  /** Returns false if the request is isolated. */
  public boolean admitRequest() {
    return tracker.admitMerge(work);
  }

  public String getDetail() {
    return work.getDetail();
  }

  /** A success clears the request's failures. */
  public void endAttempt(boolean isSuccess) {
    attempt.endAttempt(isSuccess);
  }
}
