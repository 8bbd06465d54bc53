// Builds elements and formats values. Strings only ever become text nodes.

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

export function formatCount(value) {
  return Math.round(Number(value)).toLocaleString("en");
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
