// Builds elements and formats values. Strings only ever become text nodes.

const countFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// Makes the children of parent equal to nodes. A child that stays keeps its focus, tooltip and
// selected text, and a click that spans the update is not lost. Equal ids must mean equal handlers.
export function updateChildren(parent, nodes) {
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

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

export function formatCount(value) {
  return countFormat.format(value);
}

export function formatSize(value) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, Number(value))) / 10));
  return `${(value / 1024 ** exponent).toFixed(exponent > 0 ? 1 : 0)} ${["B", "KB", "MB", "GB", "TB"][exponent]}`;
}

export function formatSeconds(micros) {
  return `${(micros / 1e6).toFixed(2)} s`;
}

export function formatKey(base64) {
  const escapeByte = (character) => `\\x${character.charCodeAt(0).toString(16).padStart(2, "0")}`;
  return atob(base64).replace(/[^ -[\]-~]/g, escapeByte);
}
