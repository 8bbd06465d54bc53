// Draws one recovery: a lane for each phase, then a lane for each worker's split attempts.

import { createElement, formatSeconds } from "./elements.js";

const ATTEMPT_ROW_PIXELS = 6;
const PHASE_NAMES = {
  SUSPECTED: "Detect",
  SEALED: "Seal the log",
  DECLARED_DEAD: "Declare dead",
  REASSIGNED: "Reassign",
  SPLIT: "Split",
  REPLAYED: "Replay",
  RETIRED: "Flush and retire",
  RESUMED: "Takeover",
};

export function getPhaseName(phase) {
  return PHASE_NAMES[phase] ?? phase;
}

export function findEventMicros(recovery, phase) {
  const event = recovery.events.find((candidate) => candidate.phase === phase);
  return event && Number(event.timeMicros);
}

export function getStartMicros(recovery) {
  return Number(recovery.failedAtMicros) || Math.min(...recovery.events.map((event) => Number(event.timeMicros)));
}

export function isHealed(recovery) {
  return findEventMicros(recovery, "DECLARED_DEAD") !== undefined && recovery.servingRangeCount === recovery.rangeCount;
}

export function createTimeline(recovery) {
  const startMicros = getStartMicros(recovery);
  const lastMicros = isHealed(recovery) ? Number(recovery.events.at(-1).timeMicros) : Date.now() * 1000;
  const endMicros = Math.max(startMicros + 1, findEventMicros(recovery, "REPLAYED") ?? lastMicros);
  const getPercent = (micros) => Math.min(100, (100 * (micros - startMicros)) / (endMicros - startMicros));
  const createBar = (fromMicros, toMicros, properties, ...children) => {
    const bar = createElement("div", properties, ...children);
    bar.style.left = `${getPercent(fromMicros)}%`;
    bar.style.width = `${getPercent(toMicros) - getPercent(fromMicros)}%`;
    return bar;
  };

  const events = recovery.events.toSorted((first, second) => first.timeMicros - second.timeMicros);
  const phaseLanes = events.map((event, index) => {
    const label = createElement("span", {}, formatSeconds(event.timeMicros - startMicros));
    const fromMicros = events[index - 1]?.timeMicros ?? startMicros;
    return createLane(getPhaseName(event.phase), [createBar(fromMicros, event.timeMicros, { className: "bar" }, label)]);
  });

  const attempts = recovery.attempts.toSorted((first, second) => first.startMicros - second.startMicros);
  const workerLanes = [...Map.groupBy(attempts, (attempt) => attempt.worker)]
    .sort(([first], [second]) => first.localeCompare(second, "en", { numeric: true }))
    .map(([worker, workerAttempts]) => {
      const rowEnds = [];
      const bars = workerAttempts.map((attempt) => {
        const attemptEnd = Number(attempt.endMicros) || endMicros;
        const freeRow = rowEnds.findIndex((rowEnd) => rowEnd <= Number(attempt.startMicros));
        const row = freeRow < 0 ? rowEnds.length : freeRow;
        rowEnds[row] = attemptEnd;
        const state = attempt.isAbandoned ? "abandoned" : Number(attempt.endMicros) ? "finished" : "running";
        const bar = createBar(attempt.startMicros, attemptEnd, { className: `bar attempt ${state}`, title: `${attempt.task}: ${state}` });
        bar.style.top = `${row * ATTEMPT_ROW_PIXELS}px`;
        return bar;
      });
      const lane = createLane(worker, bars);
      lane.style.minHeight = `${(rowEnds.length + 1) * ATTEMPT_ROW_PIXELS}px`;
      return lane;
    });
  return [...phaseLanes, ...workerLanes];
}

function createLane(name, bars) {
  return createElement("div", { className: "lane" }, createElement("span", {}, name), createElement("div", { className: "track" }, ...bars));
}
