// Polls the coordinator and renders the page. Ranges are fetched for one server at a time.

import { createElement, createTable, formatCount, formatKey, formatSeconds, formatSize, updateChildren } from "./elements.js";
import { createTimeline, findEventMicros, getPhaseName, getStartMicros, isHealed } from "./timeline.js";

const POLL_MILLIS = 1000;
const MAX_RECOVERY_ROWS = 25;
const MAX_RANGE_ROWS = 500;
const MAX_LARGE_TILES = 48;
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const compactNumbers = new Intl.NumberFormat("en", { notation: "compact" });
// The address holds the selection, so that it can be shared.
const selection = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

async function callApi(method, request = {}) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`api/${method}?${encodeURIComponent(JSON.stringify(request))}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
  });
  document.getElementById("login").hidden = response.status !== 401;
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function renderInto(id, ...children) {
  const focusedId = document.activeElement?.id;
  updateChildren(document.getElementById(id), children);
  if (focusedId) document.getElementById(focusedId)?.focus({ preventScroll: true });
}

function createSelector(kind, value, properties, ...children) {
  const onclick = async () => {
    selection[kind] = value;
    history.replaceState(null, "", `#${new URLSearchParams(selection)}`);
    await refreshPage();
    document.getElementById(kind === "server" ? "ranges" : "timeline").scrollIntoView({ block: "nearest" });
  };
  return createElement("button", { id: `${kind}:${value}`, onclick, ariaPressed: selection[kind] === value, ...properties }, ...children);
}

function renderSummary(status, servers) {
  const sumValues = (getValue) => servers.filter((server) => server.state === "LIVE").reduce((sum, server) => sum + Number(getValue(server) ?? 0), 0);
  const createFigure = (value, label, className = "") => createElement("span", { className }, createElement("b", {}, value), ` ${label}`);
  renderInto(
    "summary",
    createFigure(formatCount(status.liveServerCount), "live servers"),
    createFigure(
      `${formatCount(status.servingRangeCount)} of ${formatCount(status.rangeCount)}`,
      "ranges serve",
      status.servingRangeCount < status.rangeCount ? "RECOVERING" : "",
    ),
    createFigure(formatCount(sumValues((server) => server.operationsPerSecond)), "operations/s"),
    createFigure(formatSize(sumValues((server) => server.heartbeat?.unflushedBytes)), "unflushed"),
    createElement("span", { className: "muted" }, `${status.name}, term ${status.version.term}`),
  );
}

function renderRacks(incarnations) {
  const newestFirst = incarnations.toSorted((first, second) => second.address.incarnation - first.address.incarnation);
  const servers = [...Map.groupBy(newestFirst, (server) => server.address.name).values()].map(([newest]) => newest);
  servers.sort((first, second) => compareNames(first.address.rack, second.address.rack) || compareNames(first.address.name, second.address.name));
  const getBacklog = (server) => (server.state === "DEAD" ? 0 : Number(server.heartbeat?.unflushedBytes ?? 0));
  const maxBacklog = Math.max(1, ...servers.map(getBacklog));
  // A large cluster gets small tiles, so that a rack of 20 servers fits on one line.
  const isCompact = servers.length > MAX_LARGE_TILES;
  const createTile = (server) => {
    const { name, endpoint, incarnation } = server.address;
    const state = server.state === "LIVE" && server.isDraining ? "DRAINING" : server.state;
    const heading = state === "LIVE" ? name : `${name} ${state.toLowerCase()}`;
    const details = [`${server.rangeCount} ranges, ${formatCount(server.operationsPerSecond)} op/s`, `${formatSize(getBacklog(server))} unflushed`];
    const [label, ...lines] = isCompact ? [name.replace(/^server-/, ""), formatCount(server.rangeCount), `${compactNumbers.format(server.operationsPerSecond)}/s`] : [heading, ...details];
    return createSelector(
      "server",
      name,
      { className: `server ${state}${isCompact ? " compact" : ""}`, title: `${heading} at ${endpoint}, incarnation ${incarnation}` },
      createElement("b", {}, label),
      ...lines.map((line) => createElement("small", {}, line)),
      createElement("progress", { max: maxBacklog, value: getBacklog(server) }),
    );
  };
  const racks = [...Map.groupBy(servers, (server) => server.address.rack)].map(([rack, members]) =>
    createElement("div", { className: "rack" }, createElement("span", {}, rack), createElement("div", { className: "servers" }, ...members.map(createTile))),
  );
  renderInto("racks", ...racks);
}

async function renderRecoveries() {
  const { recoveries } = await callApi("ListRecoveries");
  if (recoveries.length === 0) {
    renderInto("recoveries", createElement("span", { className: "muted" }, "No server has failed since this coordinator took over."));
    renderInto("timeline");
    return;
  }
  const formatHealTime = (recovery) => {
    const endMicros = findEventMicros(recovery, "REPLAYED");
    if (endMicros !== undefined) return formatSeconds(endMicros - getStartMicros(recovery));
    return isHealed(recovery) ? "an earlier term" : "";
  };
  recoveries.sort((first, second) => isHealed(first) - isHealed(second) || getStartMicros(second) - getStartMicros(first));
  const rows = recoveries.slice(0, MAX_RECOVERY_ROWS).map((recovery) => [
    createSelector("recovery", recovery.server.incarnation, {}, recovery.server.name),
    new Date(getStartMicros(recovery) / 1000).toLocaleTimeString("en-GB"),
    recovery.reason,
    recovery.blockingError ? createElement("span", { className: "error" }, recovery.blockingError) : getPhaseName(recovery.events.at(-1)?.phase),
    `${recovery.finishedTaskCount} of ${recovery.taskCount}`,
    `${formatSize(recovery.remainingBytes)} of ${formatSize(recovery.logBytes)}`,
    `${recovery.servingRangeCount} of ${recovery.rangeCount}`,
    formatHealTime(recovery),
  ]);
  renderInto("recoveries", createTable(["Server", "Start", "Reason", "Last phase", "Tasks done", "Log left", "Ranges serving", "Healed in"], rows));
  const incarnation = selection.recovery ?? recoveries[0].server.incarnation;
  const detailed = await callApi("ListRecoveries", { attemptsOf: incarnation });
  const selected = detailed.recoveries.find((recovery) => recovery.server.incarnation === incarnation);
  renderInto("timeline", ...(selected ? createTimeline(selected) : []));
}

async function renderRanges() {
  const server = selection.server;
  if (server === undefined) return;
  const [{ ranges }, { tables }] = await Promise.all([callApi("ListRanges", { server }), callApi("ListTables")]);
  const namesById = new Map(tables.map((table) => [table.id, table.name.split("/").at(-1)]));
  ranges.sort((first, second) => second.operationsPerSecond - first.operationsPerSecond);
  const unflushedBytes = ranges.reduce((sum, range) => sum + Number(range.report?.unflushedBytes ?? 0), 0);
  const rows = ranges.slice(0, MAX_RANGE_ROWS).map((range) => [
    namesById.get(range.route.tableId) ?? "",
    createElement("code", {}, formatKey(range.route.startKey)),
    createElement("code", {}, formatKey(range.route.endKey)),
    createElement("span", { className: range.state }, range.report?.blockingError || range.state.toLowerCase()),
    formatCount(range.operationsPerSecond),
    formatSize(range.report?.unflushedBytes ?? 0),
    `${formatSize(range.report?.fileBytes ?? 0)} in ${range.fileCount}`,
  ]);
  renderInto(
    "ranges",
    createElement("h2", {}, `Ranges of ${server} `, createElement("small", {}, `${rows.length} of ${ranges.length}, busiest first, with ${formatSize(unflushedBytes)} unflushed`)),
    createTable(["Table", "Start key", "End key", "State", "Operations/s", "Unflushed", "Files"], rows),
  );
}

async function refreshPage() {
  const notice = document.getElementById("notice");
  try {
    const status = await callApi("GetCoordinatorStatus");
    if (!status.isActive) throw new Error(`${status.name} is a standby. Open the page of the active coordinator.`);
    const { servers } = await callApi("ListServers");
    renderSummary(status, servers);
    renderRacks(servers);
    await Promise.all([renderRecoveries(), renderRanges()]);
    notice.hidden = true;
  } catch (error) {
    notice.textContent = `The page is not current: ${error.message}`;
    notice.hidden = false;
  }
}

async function pollCoordinator() {
  if (!document.hidden) await refreshPage();
  setTimeout(pollCoordinator, POLL_MILLIS);
}

document.getElementById("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", document.getElementById("token").value.trim());
  refreshPage();
};
pollCoordinator();
