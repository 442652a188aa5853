// The tables of programs. A fleet has too many to send, so its shards sort them.

import { createElement, formatCompact, formatSeconds, getElement } from "./charts.js";
import { drawTable, encodeOrder, numberColumn, setDefaultOrder, textColumn } from "./sorting.js";
import { describeGap, formatTotal } from "./tables.js";

const createLabel = (text) => createElement("span", { title: text }, text);

function createButton(programId, { tenant }) {
  const button = createElement("button", { title: programId }, programId);
  button.addEventListener("click", () => document.dispatchEvent(new CustomEvent("program", { detail: [tenant, programId] })));
  return button;
}

const COLUMNS = {
  "Program": textColumn("program_id", createButton),
  "Tenant": textColumn("tenant", createLabel),
  "Models": textColumn("models", (models) => createLabel(models.join(", "))),
  "State": textColumn("state", (state, { is_batch: isBatch }) => state + (isBatch ? ", batch" : "")),
  "Calls": numberColumn("call_count", formatCompact),
  "Service": numberColumn("service_us", (serviceUs) => formatSeconds(serviceUs / 1e6)),
  "Elapsed": numberColumn("elapsed_s", formatSeconds),
  "Slowdown": numberColumn("slowdown", (slowdown) => `${slowdown.toFixed(1)}×`),
  "Wait": numberColumn("wait_s", (waitS, { state }) => (waitS ? (state === "on engine" ? "≤ " : "") + formatSeconds(waitS) : "")),
};
setDefaultOrder("programs", "Slowdown");
setDefaultOrder("waiting-programs", "Wait");

/** Returns the query parameters with which /dashboard/overview selects the rows. */
export function encodeProgramQuery() {
  return new URLSearchParams({
    order: encodeOrder("programs", COLUMNS),
    waiting_order: encodeOrder("waiting-programs", COLUMNS),
    service_class: getElement("service-class").value,
  }).toString();
}

export function drawPrograms({ programs, waiting_programs: waiting, waiting_program_count: waitingCount, summary, is_partial: isPartial }) {
  drawTable("programs", programs, COLUMNS, undefined, true);
  const shownCount = drawTable("waiting-programs", waiting, COLUMNS, undefined, true);
  getElement("waiting-summary").textContent = `${shownCount} of ${formatTotal(summary, waitingCount)} shown`;
  getElement("program-note").textContent = describeGap(summary, isPartial.slowdowns);
}
