// Polls the verdict and the details separately, because in an outage only the verdict arrives.

import { callApi } from "./api.js";
import { createElement, createPageLink, loadSelection, renderInto } from "./elements.js";
import { copySelectionToForm, renderKeyOwner, setLookupTables } from "./lookup.js";
import { renderServerRanges, renderTables, renderUnavailableRanges } from "./ranges.js";
import { renderRecoveries, renderTimeline } from "./recoveries.js";
import { renderReplication } from "./replication.js";
import { renderRollups } from "./rollups.js";
import { renderRacks, renderSummary } from "./servers.js";
import { renderVersions } from "./versions.js";

const POLL_MILLIS = 1000;
const TABLE_POLL_MILLIS = 3000;
const HIDDEN_POLL_MILLIS = 60_000;
const MAX_CURRENT_AGE_MILLIS = 4000;
const MAX_ALTERNATIVE_PAGES = 3;
const MEANINGS = {
  UNKNOWN: "The cluster's state is not known",
  HEALTHY: "All requests are served",
  DEGRADED: "All requests are served, with less redundancy or capacity",
  CRITICAL: "Some requests fail, or the next fault would not heal",
  DOWN: "No write is acknowledged",
};

// The last value of each poll, the time at which it arrived, and the error of a later attempt.
const verdict = {};
const details = {};
// Also known in a hidden tab, which needs their pages once its node is gone.
const servers = {};
let tablesMillis = 0;

async function refreshState(state, fetchValue) {
  try {
    Object.assign(state, { value: await fetchValue(), timeMillis: Date.now(), error: undefined });
  } catch (error) {
    state.error = error.message;
  }
  renderStates();
}

function refreshVerdict() {
  return refreshState(verdict, () => callApi("GetVerdict"));
}

async function refreshServers() {
  Object.assign(servers, { value: (await callApi("ListServers")).servers, timeMillis: Date.now() });
}

async function refreshDetails() {
  const status = verdict.error ? undefined : verdict.value?.coordinator;
  if (!status) {
    details.error = undefined;
    return;
  }
  if (document.hidden) {
    if (Date.now() - (servers.timeMillis ?? 0) >= HIDDEN_POLL_MILLIS) await refreshServers().catch(() => {});
    return;
  }
  await refreshState(details, async () => {
    await refreshServers();
    renderSummary(status, servers.value);
    renderRacks(servers.value);
    renderRollups(verdict.value.rollups);
    if (Date.now() - tablesMillis >= TABLE_POLL_MILLIS) {
      const { tables } = await callApi("ListTableUsage");
      renderTables(tables);
      setLookupTables(tables);
      tablesMillis = Date.now();
      // Not awaited, because it waits for unreachable nodes.
      renderVersions();
    }
    await renderReplication();
    await renderUnavailableRanges(status);
    await renderRecoveries();
    await renderSelection();
    return status;
  });
}

function renderSelection() {
  return Promise.all([renderKeyOwner(), renderServerRanges(), renderTimeline()]);
}

function isStale(state) {
  return state.error !== undefined || Date.now() - state.timeMillis > MAX_CURRENT_AGE_MILLIS;
}

function formatAge(state) {
  return `${Math.round((Date.now() - state.timeMillis) / 1000)} s`;
}

function renderStates() {
  const isKnown = verdict.value && !isStale(verdict);
  const level = isKnown ? verdict.value.level : "UNKNOWN";
  document.title = `Froe: ${level.toLowerCase()}`;
  document.getElementById("verdict").className = level;
  renderInto(
    "verdict",
    createElement("h2", {}, createElement("span", {}, level.toLowerCase()), " ", createElement("small", {}, MEANINGS[level])),
    ...(isKnown ? describeVerdict(verdict.value) : describeSilentNode()),
  );
  // Derived from the verdict that is shown, so that the two cannot contradict each other.
  const verdictError = verdict.error ?? (verdict.value && !verdict.value.coordinator ? "no coordinator is active" : undefined);
  const areDetailsStale = verdictError !== undefined || isStale(details);
  document.querySelector("main").className = areDetailsStale ? "stale" : "";
  const statement = details.value ? `The figures below are ${formatAge(details)} old` : "No figures are available";
  renderInto("notice", ...(areDetailsStale ? [new Text(`${statement}: ${verdictError ?? details.error ?? "their refresh is unanswered"}.`)] : []));
}

function describeVerdict({ problems, coordinator, coordinatorEndpoint, source }) {
  const describeProblem = (problem) =>
    createElement("p", { className: problem.level }, createElement("b", {}, problem.description), createElement("br", {}), `Next step: ${problem.nextStep}`);
  const origin = coordinator ? ["Active coordinator: ", createPageLink(coordinator.name, coordinatorEndpoint)] : [`As seen by ${source}`];
  return [...problems.map(describeProblem), createElement("div", { className: "muted" }, ...origin)];
}

function describeSilentNode() {
  const lastVerdict = verdict.value ? ` Its last verdict, ${formatAge(verdict)} ago, was ${verdict.value.level.toLowerCase()}.` : "";
  const links = (servers.value ?? [])
    .filter((server) => server.state === "LIVE")
    .map((server) => createPageLink(server.address.name, server.address.endpoint))
    .filter((link) => link.host !== location.host)
    .slice(0, MAX_ALTERNATIVE_PAGES);
  return [
    createElement("p", {}, createElement("b", {}, `${verdict.error ?? `${location.host} does not answer`}.`), lastVerdict),
    createElement("div", {}, links.length ? "Next step: open the page of another node:" : "", ...links.flatMap((link) => [" ", link])),
  ];
}

async function repeatTask(task) {
  await task();
  setTimeout(() => repeatTask(task), POLL_MILLIS);
}

addEventListener("selection", async (event) => {
  refreshDetails();
  await renderSelection();
  if (event.detail) document.getElementById(event.detail).scrollIntoView({ block: "nearest" });
});
addEventListener("hashchange", () => {
  loadSelection();
  copySelectionToForm();
  dispatchEvent(new CustomEvent("selection"));
});
document.addEventListener("visibilitychange", renderStates);
// A frozen tab runs no timer, so its title could not follow the verdict.
document.addEventListener("freeze", () => {
  verdict.error = "The browser has suspended this page";
  renderStates();
});
document.getElementById("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", document.getElementById("token").value.trim());
};
loadSelection();
copySelectionToForm();
// A hidden tab polls the verdict too, for its title.
await repeatTask(refreshVerdict);
repeatTask(refreshDetails);
repeatTask(renderStates);
