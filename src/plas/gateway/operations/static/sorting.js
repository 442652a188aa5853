// Tables that sort by the column whose heading the user selects.

import { createElement, getElement } from "./charts.js";

const MAX_ROWS = 200;
const COLLATOR = new Intl.Collator("en", { numeric: true });

/** By table ID, the heading of the column that sorts it, and the direction. */
const orders = new Map();

/** A missing value is last in both directions. */
function compareValues(first, second, isDescending) {
  if (first === null || second === null) return (first === null) - (second === null);
  return (typeof first === "string" ? COLLATOR.compare(first, second) : first - second) * (isDescending ? -1 : 1);
}

const getSortValue = ({ value }, row) => (typeof value === "string" ? row[value] : value(row)) ?? null;

function createHead(id, columns) {
  const createHeading = ([heading, { isNumber }]) => {
    const button = createElement("button", {}, heading);
    button.addEventListener("click", () => {
      const order = orders.get(id);
      orders.set(id, { heading, isDescending: order?.heading === heading ? !order.isDescending : Boolean(isNumber) });
      document.dispatchEvent(new Event("sort"));
    });
    return createElement("th", isNumber ? { class: "number" } : {}, button);
  };
  return createElement("thead", {}, createElement("tr", {}, ...Object.entries(columns).map(createHeading)));
}

/** `value` is a row's field, or a function of the row, by which the column sorts. `format` gives its cell. */
export const textColumn = (value, format = (text) => text ?? "–") => ({ value, format });
export const numberColumn = (value, format) => ({ ...textColumn(value, format), isNumber: true });

/** Makes the column `heading` sort the table in descending order, until the user selects another. */
export const setDefaultOrder = (id, heading) => orders.set(id, { heading, isDescending: true });

/** Returns the order for a table whose rows the gateway selects. */
export function encodeOrder(id, columns) {
  const { heading, isDescending } = orders.get(id);
  return (isDescending ? "-" : "") + columns[heading].value;
}

/** Sorts all `rows`, draws the first ones, and returns their count. `columns` are by heading. */
export function drawTable(id, rows, columns, getRowClass = () => "", isSorted = false) {
  const table = getElement(id), order = orders.get(id);
  // The head stays in place, with the keyboard focus.
  if (!table.tHead) table.append(createHead(id, columns), createElement("tbody"));
  for (const cell of table.tHead.rows[0].cells) {
    cell.ariaSort = cell.textContent !== order?.heading ? null : order.isDescending ? "descending" : "ascending";
  }
  const sortedRows = !order || isSorted ? rows : rows.toSorted((first, second) => compareValues(
    getSortValue(columns[order.heading], first), getSortValue(columns[order.heading], second), order.isDescending));
  const createCell = (row, column) =>
    createElement("td", column.isNumber ? { class: "number" } : {}, column.format(getSortValue(column, row), row));
  // Buttons that move under the pointer or the keyboard focus could not be selected.
  if (!table.tBodies[0].matches(":has(button):is(:hover, :has(:focus-visible))")) {
    table.tBodies[0].replaceChildren(...sortedRows.slice(0, MAX_ROWS).map((row) =>
      createElement("tr", { class: getRowClass(row) }, ...Object.values(columns).map((column) => createCell(row, column)))));
  }
  return table.tBodies[0].rows.length;
}
