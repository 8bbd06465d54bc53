// Draws the list of recoveries, and the timeline of the selected one.

import { callApi } from "./api.js";
import { changeSelection, createElement, createQueryRenderer, createSelector, createTable, formatSeconds, formatSize, formatTime, renderInto, selection } from "./elements.js";
import { createTimeline, findEventMicros, getPhaseName, getStartMicros, isHealed } from "./timeline.js";

const MAX_RECOVERY_ROWS = 25;
const NOT_RECORDED = "not recorded";
// Those of the last poll, unhealed and latest first.
let listedRecoveries;

export const renderTimeline = createQueryRenderer("timeline", getSelectedIncarnation, fetchTimeline);

export async function renderRecoveries() {
  const { recoveries } = await callApi("ListRecoveries");
  recoveries.sort((first, second) => isHealed(first) - isHealed(second) || getStartMicros(second) - getStartMicros(first));
  const knownIncarnations = new Set((listedRecoveries ?? recoveries).map((recovery) => recovery.server.incarnation));
  listedRecoveries = recoveries;
  if (recoveries.some((recovery) => !knownIncarnations.has(recovery.server.incarnation))) {
    if (selection.recovery) changeSelection({ recovery: undefined });
    document.getElementById("recoveries").scrollTop = 0;
  }
  const headings = ["Server", "Start", "Reason", "Last phase", "Log", "Left to split", "Tasks done", "Ranges serving", "Healed in"];
  renderInto(
    "recoveries",
    recoveries.length ? createTable(headings, recoveries.slice(0, MAX_RECOVERY_ROWS).map(createRow)) : createElement("span", { className: "muted" }, "No server has failed."),
  );
}

function getSelectedIncarnation() {
  return selection.recovery ?? listedRecoveries?.[0]?.server.incarnation;
}

async function fetchTimeline(incarnation) {
  const { recoveries } = await callApi("ListRecoveries", { attemptsOf: incarnation });
  const selected = recoveries.find((recovery) => recovery.server.incarnation === incarnation);
  if (!selected) throw new Error("The selected recovery is no longer recorded.");
  const isSuperseded = recoveries.some((other) => other.server.name === selected.server.name && getStartMicros(other) > getStartMicros(selected));
  const title = `Recovery of ${selected.server.name} at ${formatTime(getStartMicros(selected))}${isSuperseded ? " (not its latest)" : ""}`;
  const legend = createElement("small", {}, " Phases, then split attempts by worker: finished in green, running in amber, abandoned in red.");
  const errors = selected.blockingError ? [createElement("p", { className: "error" }, selected.blockingError)] : [];
  return [createElement("h2", {}, title, legend), ...errors, ...createTimeline(selected)];
}

function createRow(recovery) {
  const isSealed = findEventMicros(recovery, "DECLARED_DEAD") !== undefined;
  const figures = [
    formatSize(recovery.logBytes),
    `${formatSize(recovery.remainingBytes)} of ${formatSize(recovery.splitBytes)}`,
    `${recovery.finishedTaskCount} of ${recovery.taskCount}`,
  ];
  return [
    createSelector("recovery", recovery.server.incarnation, "timeline", { ariaPressed: recovery.server.incarnation === getSelectedIncarnation() }, recovery.server.name),
    formatTime(getStartMicros(recovery)),
    recovery.reason,
    recovery.blockingError ? createElement("span", { className: "error", title: recovery.blockingError }, "Blocked") : getPhaseName(recovery.events.at(-1)?.phase),
    ...figures.map((figure) => (recovery.isIncomplete ? NOT_RECORDED : isSealed ? figure : "not sealed")),
    `${recovery.servingRangeCount} of ${recovery.rangeCount}`,
    formatHealTime(recovery),
  ];
}

function formatHealTime(recovery) {
  const endMicros = findEventMicros(recovery, "REPLAYED");
  if (endMicros === undefined) return recovery.isIncomplete ? NOT_RECORDED : "in progress";
  const duration = formatSeconds(endMicros - getStartMicros(recovery));
  return Number(recovery.failedAtMicros) ? duration : `${duration} after detection; failure time unknown`;
}
