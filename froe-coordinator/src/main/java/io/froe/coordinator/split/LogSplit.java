package io.froe.coordinator.split;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.math.LongMath;
import io.froe.log.LogPositions;
import io.froe.protocol.LogExtent;
import io.froe.protocol.LogSpan;
import io.froe.protocol.SplitTask;
import io.froe.protocol.TaskOutput;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tasks and outputs of one log. Outputs may arrive before their extent, and may have other
 * boundaries than the tasks, because an earlier coordinator may have cut them.
 *
 * <p>Confined to the thread of {@link TaskScheduler}.
 */
final class LogSplit {
  /**
   * Standbys are ahead of their last reports, so they need only the last few of these stored bytes.
   */
  private static final long MAX_TAIL_SPAN_LENGTH = 2 << 20;

  final SplitDemand demand = new SplitDemand();

  /** The incarnations of the workers that may hold an output. */
  final Set<Long> workers = new HashSet<>();

  private final long incarnation;
  private final long listId;
  private final Map<ExtentKey, ExtentSplit> extents = new LinkedHashMap<>();

  /** The usable outputs by their index, which grows with each addition. */
  private final NavigableMap<Integer, TaskOutput> outputsByIndex = new TreeMap<>();

  private int nextOutputIndex;
  private Map<Long, Long> flushedCounters = ImmutableMap.of();
  private boolean isNeeded;
  private @Nullable SplitStatus status;

  private record ExtentKey(String path, long length) {}

  private record ExtentSplit(List<Task> tasks, Map<Long, TaskOutput> outputsById) {}

  LogSplit(long incarnation, long listId) {
    this.incarnation = incarnation;
    this.listId = listId;
  }

  long getListId() {
    return listId;
  }

  /** Returns false while the log is known only from the outputs that workers hold. */
  boolean isNeeded() {
    return isNeeded;
  }

  void setFlushedCounters(Map<Long, Long> flushedCounters) {
    this.flushedCounters = ImmutableMap.copyOf(flushedCounters);
    isNeeded = true;
  }

  SplitTask describeTask(Task task) {
    return SplitTask.newBuilder()
        .setSpan(task.span)
        .setLocator(task.locator)
        .putAllFlushedCounters(
            Maps.filterKeys(flushedCounters, epoch -> demand.needsEpoch(task, epoch)))
        .build();
  }

  /**
   * Returns the new tasks of {@code extent}, with a boundary where the demand starts; none if it is
   * already known.
   */
  List<Task> addExtent(LogExtent extent, long taskBytes) {
    long length = extent.getLength();
    List<Task> tasks = getExtent(extent.getPath(), length).tasks;
    if (!tasks.isEmpty() || length == 0) {
      return List.of();
    }
    long recordBytes = Math.max(length, extent.getUncompressedLength());
    long taskCount = LongMath.divide(recordBytes, taskBytes, RoundingMode.CEILING);
    long spanLength = LongMath.divide(length, taskCount, RoundingMode.CEILING);
    long coveredLength = LogPositions.getCoveredLength(extent, demand.getLowestStart());
    long uncoveredSpanLength =
        coveredLength == 0 ? spanLength : Math.min(spanLength, MAX_TAIL_SPAN_LENGTH);
    for (long start = 0, end; start < length; start = end) {
      end =
          start < coveredLength
              ? Math.min(coveredLength, start + spanLength)
              : Math.min(length, start + uncoveredSpanLength);
      LogSpan span =
          LogSpan.newBuilder()
              .setIncarnation(incarnation)
              .setPath(extent.getPath())
              .setFileLength(length)
              .setStart(start)
              .setEnd(end)
              .build();
      tasks.add(new Task(this, span, extent));
    }
    return tasks;
  }

  /** Removes and returns the tasks of all other extents than {@code retainedExtents}. */
  List<Task> retainExtents(List<LogExtent> retainedExtents) {
    Map<ExtentKey, ExtentSplit> others = new LinkedHashMap<>(extents);
    retainedExtents.forEach(
        extent -> others.remove(new ExtentKey(extent.getPath(), extent.getLength())));
    List<Task> removed = new ArrayList<>();
    for (ExtentSplit extent : others.values()) {
      removed.addAll(extent.tasks);
      extent.tasks.clear();
    }
    return removed;
  }

  List<Task> getTasks() {
    return extents.values().stream().flatMap(extent -> extent.tasks.stream()).toList();
  }

  /** Returns the tasks of the extent that contains {@code span}. */
  List<Task> getExtentTasks(LogSpan span) {
    return getExtent(span).tasks;
  }

  void addOutput(TaskOutput output) {
    if (getExtent(output.getSpan()).outputsById.putIfAbsent(output.getId(), output) == null) {
      outputsByIndex.put(nextOutputIndex++, output);
      invalidateStatus();
    }
  }

  /** Removes and returns the outputs that match {@code condition}. */
  List<TaskOutput> removeOutputs(Predicate<TaskOutput> condition) {
    List<TaskOutput> removed = outputsByIndex.values().stream().filter(condition).toList();
    if (outputsByIndex.values().removeIf(condition)) {
      invalidateStatus();
    }
    removed.forEach(output -> getExtent(output.getSpan()).outputsById.remove(output.getId()));
    return removed;
  }

  /** Returns the bytes that outputs cover in the extent that contains {@code span}. */
  RangeSet<Long> getCoverage(LogSpan span) {
    RangeSet<Long> coverage = TreeRangeSet.create();
    getExtent(span).outputsById.values().forEach(output -> coverage.add(toRange(output.getSpan())));
    return coverage;
  }

  int getNextOutputIndex() {
    return nextOutputIndex;
  }

  Iterable<TaskOutput> getOutputsFrom(int index) {
    return outputsByIndex.tailMap(index, true).values();
  }

  /** Returns the failure of the first unfinished task that has one, or an empty string. */
  String getError() {
    for (ExtentSplit extent : extents.values()) {
      for (Task task : extent.tasks) {
        if (!task.error.isEmpty() && task.state != Task.State.DEFERRED) {
          return task.error;
        }
      }
    }
    return "";
  }

  boolean isFinished() {
    return getDemandedTasks().stream().allMatch(task -> task.state == Task.State.FINISHED);
  }

  /** Must accompany each change of a task or of the outputs. */
  void invalidateStatus() {
    status = null;
  }

  SplitStatus getStatus() {
    if (status == null) {
      status =
          new SplitStatus(
              getProgress(),
              getTasks().stream().flatMap(task -> task.recentAttempts.stream()).toList());
    }
    return status;
  }

  SplitProgress getProgress() {
    List<Task> tasks = getDemandedTasks();
    List<Task> finished = tasks.stream().filter(task -> task.state == Task.State.FINISHED).toList();
    return new SplitProgress(
        tasks.size(),
        finished.size(),
        sumBytes(tasks),
        sumBytes(finished),
        tasks.stream().mapToInt(task -> task.attemptCount).sum(),
        (int) outputsByIndex.values().stream().map(TaskOutput::getWorker).distinct().count(),
        getError());
  }

  static Range<Long> toRange(LogSpan span) {
    return Range.closedOpen(span.getStart(), span.getEnd());
  }

  private List<Task> getDemandedTasks() {
    return getTasks().stream().filter(task -> task.state != Task.State.DEFERRED).toList();
  }

  private static long sumBytes(List<Task> tasks) {
    return tasks.stream().mapToLong(task -> task.span.getEnd() - task.span.getStart()).sum();
  }

  private ExtentSplit getExtent(LogSpan span) {
    return getExtent(span.getPath(), span.getFileLength());
  }

  private ExtentSplit getExtent(String path, long length) {
    return extents.computeIfAbsent(
        new ExtentKey(path, length),
        key -> new ExtentSplit(new ArrayList<>(), new LinkedHashMap<>()));
  }
}
