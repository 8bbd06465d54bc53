// The form that finds the owner of a row key.

import { callApi } from "./api.js";
import { changeSelection, createElement, createQueryRenderer, renderInto, selection } from "./elements.js";
import { parseKey } from "./keys.js";
import { createOwnerTable, getTableLabel } from "./ranges.js";

const form = document.getElementById("lookup");
const tableMenu = document.getElementById("table");
const keyInput = document.getElementById("key");
let labelsByTableName = new Map();

// The answer is shown only while the form has the submitted values.
export const renderKeyOwner = createQueryRenderer(
  "owner",
  () => (selection.table && tableMenu.value === selection.table && keyInput.value === selection.key ? [selection.table, selection.key] : undefined),
  async ([table, key]) => [createOwnerTable("owner", (await callApi("ListRanges", { table, rowKey: parseKey(key) })).ranges)],
);

export function setLookupTables(tables) {
  labelsByTableName = new Map(tables.map((table) => [table.name, getTableLabel(table.tableId)]));
  renderTableMenu(tableMenu.value);
}

export function copySelectionToForm() {
  renderTableMenu(selection.table ?? tableMenu.value);
  keyInput.value = selection.key ?? "";
}

// Keeps chosenName selected, also if it is a link's short name or its table no longer exists.
function renderTableMenu(chosenName) {
  const names = [...new Set([...labelsByTableName.keys(), chosenName])].filter(Boolean).sort();
  renderInto("table", ...names.map((name) => createElement("option", { value: name }, labelsByTableName.get(name) ?? name)));
  if (chosenName && tableMenu.value !== chosenName) tableMenu.value = chosenName;
}

form.oninput = form.onchange = renderKeyOwner;
form.onsubmit = (event) => {
  event.preventDefault();
  changeSelection({ table: tableMenu.value, key: keyInput.value }, "owner");
};
