// Builds elements and formats values. Strings only ever become text nodes.

const countFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
// The address holds the selection, so that it can be shared.
export const selection = {};

export function loadSelection() {
  Object.keys(selection).forEach((kind) => delete selection[kind]);
  Object.assign(selection, Object.fromEntries(new URLSearchParams(location.hash.slice(1))));
}

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// Makes the children of parent equal to nodes. A child that stays keeps its focus, tooltip and
// selected text, and a click that spans the update is not lost. Equal ids must mean equal handlers.
function updateChildren(parent, nodes) {
  const oldNodes = [...parent.childNodes];
  oldNodes.slice(nodes.length).forEach((oldNode) => oldNode.remove());
  nodes.forEach((node, index) => {
    const oldNode = oldNodes[index];
    if (!oldNode) {
      parent.append(node);
    } else if (!oldNode.isEqualNode(node)) {
      if (oldNode.cloneNode().isEqualNode(node.cloneNode())) updateChildren(oldNode, [...node.childNodes]);
      else oldNode.replaceWith(node);
    }
  });
}

export function renderInto(id, ...children) {
  const focusedId = document.activeElement?.id;
  updateChildren(document.getElementById(id), children);
  if (focusedId) document.getElementById(focusedId)?.focus({ preventScroll: true });
}

// A button that changes the selection, and then has the element with id targetId shown.
export function createSelector(kind, value, targetId, properties, ...children) {
  const onclick = () => changeSelection({ [kind]: value }, targetId);
  return createElement("button", { id: `${kind}:${value}`, onclick, ariaPressed: selection[kind] === value, ...properties }, ...children);
}

// A value of undefined removes its kind from the selection.
export function changeSelection(values, targetId) {
  const entries = Object.entries({ ...selection, ...values }).filter(([, value]) => value !== undefined);
  history.replaceState(null, "", `#${new URLSearchParams(entries)}`);
  loadSelection();
  dispatchEvent(new CustomEvent("selection", { detail: targetId }));
}

// Returns the function that refreshes the element with the given id, which only ever shows the
// answer to the current getQuery(), or its error. The query undefined has an empty answer.
export function createQueryRenderer(id, getQuery, fetchNodes) {
  let currentQueryJson;
  let startedCount = 0;
  let renderedNumber = 0;
  return async () => {
    const query = getQuery();
    const callNumber = ++startedCount;
    if (JSON.stringify(query) !== currentQueryJson) {
      currentQueryJson = JSON.stringify(query);
      renderedNumber = callNumber;
      renderInto(id);
    }
    if (query === undefined) return;
    const nodes = await fetchNodes(query).catch((error) => [createElement("p", { className: "error" }, error.message)]);
    if (callNumber < renderedNumber) return;
    renderedNumber = callNumber;
    renderInto(id, ...nodes);
  };
}

// On a narrow screen each row becomes a block, whose cells show their headings.
export function createTable(headings, rows) {
  const createCell = (cell, index) => {
    const element = createElement("td", {}, cell);
    element.dataset.heading = headings[index];
    return element;
  };
  const headingRow = createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)));
  return createElement("table", {}, headingRow, ...rows.map((cells) => createElement("tr", {}, ...cells.map(createCell))));
}

// A node serves its page on the port after that of its endpoint.
export function createPageLink(name, endpoint) {
  return createElement("a", { href: `${location.protocol}//${endpoint.replace(/\d+$/, (port) => Number(port) + 1)}/${location.hash}` }, name);
}

export function formatCount(value) {
  return countFormat.format(value);
}

export function formatSize(value) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, Number(value))) / 10));
  return `${(value / 1024 ** exponent).toFixed(exponent > 0 ? 1 : 0)}\u00a0${["B", "KB", "MB", "GB", "TB"][exponent]}`;
}

export function formatTime(micros) {
  return new Date(micros / 1000).toLocaleString("sv-SE", { timeZoneName: "shortOffset" });
}

export function formatSeconds(micros) {
  return `${(micros / 1e6).toFixed(2)} s`;
}
