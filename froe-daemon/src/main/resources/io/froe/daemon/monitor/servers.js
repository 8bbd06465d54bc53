// Draws the totals and the tiles of the servers.

import { createElement, createSelector, formatCount, formatSize, renderInto } from "./elements.js";

const MAX_LARGE_TILES = 48;
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const compactNumbers = new Intl.NumberFormat("en", { notation: "compact" });

export function renderSummary(status, servers) {
  const sumValues = (getValue) => servers.filter((server) => server.state === "LIVE").reduce((sum, server) => sum + Number(getValue(server) ?? 0), 0);
  const createFigure = (value, label, className = "") => createElement("span", { className }, createElement("b", {}, value), ` ${label}`);
  renderInto(
    "summary",
    createFigure(formatCount(status.liveServerCount), "live servers"),
    createFigure(
      `${formatCount(status.servingRangeCount)} of ${formatCount(status.rangeCount)}`,
      "ranges serving",
      status.servingRangeCount < status.rangeCount ? "RECOVERING" : "",
    ),
    createFigure(formatCount(sumValues((server) => server.operationsPerSecond)), "operations/s"),
    createFigure(formatSize(sumValues((server) => server.heartbeat?.unflushedBytes)), "unflushed"),
    createElement("span", { className: "muted" }, `term ${status.version.term}`),
  );
}

export function renderRacks(incarnations) {
  const newestFirst = incarnations.toSorted((first, second) => second.address.incarnation - first.address.incarnation);
  const servers = [...Map.groupBy(newestFirst, (server) => server.address.name).values()].map(([newest]) => newest);
  servers.sort((first, second) => compareNames(first.address.rack, second.address.rack) || compareNames(first.address.name, second.address.name));
  const getBacklog = (server) => (server.state === "DEAD" ? 0 : Number(server.heartbeat?.unflushedBytes ?? 0));
  const maxBacklog = Math.max(1, ...servers.map(getBacklog));
  // A large cluster gets small tiles, so that a rack of 20 servers fits on one line.
  const isCompact = servers.length > MAX_LARGE_TILES;
  const createTile = (server) => {
    const { name, endpoint } = server.address;
    const state = getDisplayedState(server);
    const heading = state === "LIVE" ? name : `${name} ${state.toLowerCase()}`;
    const details = [`${server.rangeCount} ranges, ${formatCount(server.operationsPerSecond)} op/s`, `${formatSize(getBacklog(server))} unflushed`];
    const [label, ...lines] = isCompact ? [name.replace(/^server-/, ""), formatCount(server.rangeCount), `${compactNumbers.format(server.operationsPerSecond)}/s`] : [heading, ...details];
    return createSelector(
      "server",
      name,
      "ranges",
      { className: `server ${state}${isCompact ? " compact" : ""}`, title: `${heading} at ${endpoint}` },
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

function getDisplayedState(server) {
  if (server.state !== "LIVE") return server.state;
  if (!server.isConnected) return "DISCONNECTED";
  if (server.health?.state === "EVICTED") return "EVICTED";
  return server.isDraining ? "DRAINING" : "LIVE";
}
