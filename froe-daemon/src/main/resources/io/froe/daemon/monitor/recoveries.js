// Draws the list of recoveries, and the timeline of the selected one.

import { callApi } from "./api.js";
import { createElement, createSelector, createTable, formatSeconds, formatSize, renderInto, selection } from "./elements.js";
import { createTimeline, findEventMicros, getPhaseName, getStartMicros, isHealed } from "./timeline.js";

const MAX_RECOVERY_ROWS = 25;
const NOT_RECORDED = "not recorded";

export async function renderRecoveries() {
  const { recoveries } = await callApi("ListRecoveries");
  if (recoveries.length === 0) {
    renderInto("recoveries", createElement("span", { className: "muted" }, "No server has failed."));
    renderInto("timeline");
    return;
  }
  recoveries.sort((first, second) => isHealed(first) - isHealed(second) || getStartMicros(second) - getStartMicros(first));
  const headings = ["Server", "Start", "Reason", "Last phase", "Log", "Left to split", "Tasks done", "Ranges serving", "Healed in"];
  renderInto("recoveries", createTable(headings, recoveries.slice(0, MAX_RECOVERY_ROWS).map(createRow)));
  const incarnation = selection.recovery ?? recoveries[0].server.incarnation;
  const detailed = await callApi("ListRecoveries", { attemptsOf: incarnation });
  const selected = detailed.recoveries.find((recovery) => recovery.server.incarnation === incarnation);
  renderInto("timeline", ...(selected ? createTimeline(selected) : []));
}

function createRow(recovery) {
  const isSealed = findEventMicros(recovery, "DECLARED_DEAD") !== undefined;
  const figures = [
    formatSize(recovery.logBytes),
    `${formatSize(recovery.remainingBytes)} of ${formatSize(recovery.splitBytes)}`,
    `${recovery.finishedTaskCount} of ${recovery.taskCount}`,
  ];
  return [
    createSelector("recovery", recovery.server.incarnation, "timeline", {}, recovery.server.name),
    new Date(getStartMicros(recovery) / 1000).toLocaleString("sv-SE"),
    recovery.reason,
    recovery.blockingError ? createElement("span", { className: "error" }, recovery.blockingError) : getPhaseName(recovery.events.at(-1)?.phase),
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
