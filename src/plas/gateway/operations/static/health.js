// The header's list of the whole fleet's problems, whichever part of it the page shows.

import { createElement, formatCount, getElement } from "./charts.js";

const REASON_DESCRIPTIONS = {
  backlog: "the backlog is too long",
  active_programs: "too many programs have an open call",
  batch_capacity: "no spare capacity for batch work",
  no_engines: "no engine could serve",
  tenant_share: "above the tenant's share",
  tenant_program_limit: "the tenant's program limit",
  tenant_token_limit: "the tenant's token limit",
};

export const describeReason = (reason) => REASON_DESCRIPTIONS[reason] ?? reason;

/** `notices` have a text, a severity and optionally a tooltip. The most severe one comes first. */
export function drawHealth(notices) {
  const element = getElement("health");
  if (element.textContent === notices.map(([text]) => text).join("")) return; // Screen readers repeat changes.
  element.replaceChildren(...notices.map(([text, severity, title = ""]) => createElement("div", { class: severity, title }, text)));
  element.className = notices[0][1];
}

/** The problems are those of `plas status`. The other notices do not make it fail. */
export function listNotices({ problems, cells, models, resize_step: resizeStep, unresponsive_engine_count: unresponsiveCount }) {
  const notices = problems.map((item) => [item.summary, item.stops_calls ? "failing" : "warning", item.description]);
  if (unresponsiveCount) notices.push([`Engines that do not respond: ${formatCount(unresponsiveCount)}`, "warning"]);
  const isOverloaded = (item) => item.overload_reason && item.overload_reason !== "no_engines";
  const nameOverloaded = (noun, items, getName) => {
    const names = items.length > 1 ? items.filter(isOverloaded).map(getName) : [];
    return names.length ? ` in ${noun}${names.length > 1 ? "s" : ""} ${names.join(", ")}` : "";
  };
  const overloaded = cells.find(isOverloaded);
  if (overloaded) {
    const location = nameOverloaded("model", models, (item) => item.model) + nameOverloaded("cell", cells, (item) => item.cells[0]);
    notices.push([`Overloaded${location}: rejecting requests (${describeReason(overloaded.overload_reason)})`, "warning"]);
  }
  if (resizeStep) notices.push([`Resizing: ${resizeStep}`, "notice"]);
  return notices.length ? notices : [["All shards serving", "healthy"]];
}
