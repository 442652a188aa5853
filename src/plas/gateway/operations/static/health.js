// The header's list of the whole fleet's problems, whichever part of it the page shows.

import { createElement, formatCount, getElement } from "./charts.js";

const REASON_DESCRIPTIONS = {
  backlog: "the backlog is too long",
  active_programs: "too many programs have an open call",
  no_engines: "no engine could serve",
  tenant_share: "above the tenant's share",
  tenant_program_limit: "the tenant's program limit",
  tenant_token_limit: "the tenant's token limit",
};

export const describeReason = (reason) => REASON_DESCRIPTIONS[reason] ?? reason;

/** `notices` are pairs of a text and its severity. The most severe one comes first. */
export function drawHealth(notices) {
  const element = getElement("health");
  if (element.textContent === notices.map(([text]) => text).join("")) return; // Screen readers repeat changes.
  element.replaceChildren(...notices.map(([text, severity]) => createElement("div", { class: severity }, text)));
  element.className = notices[0][1];
}

export function listNotices({ cells, models, cluster, resize_step: resizeStep, state_descriptions: descriptions }) {
  const sumCells = (field) => cells.reduce((total, cell) => total + cell[field], 0);
  const listNames = (noun, names) => `${noun}${names.length > 1 ? "s" : ""} ${names.join(", ")}`;
  const listModels = (isAffected) => (models.length > 1 ? models.filter(isAffected).map((item) => item.model) : []);
  const nameLocation = (affected, modelNames = []) => [
    ...(modelNames.length ? [` in ${listNames("model", modelNames)}`] : []),
    ...(cells.length > 1 ? [` in ${listNames("cell", affected.flatMap((cell) => cell.cells))}`] : []),
  ].join("");
  const notices = [];
  const failed = cells.filter((cell) => cell.unavailable_shard_count);
  if (failed.length) {
    const causes = [...new Set(failed.map((cell) => descriptions[cell.state]))].join(", ");
    const counts = `${sumCells("unavailable_shard_count")} of ${sumCells("shard_count")}`;
    notices.push([`${counts} shards unavailable: ${causes}${nameLocation(failed)}`, "failing"]);
  }
  const stopped = listModels((item) => item.state === "no_engines" && !item.engine_count);
  if (stopped.length) notices.push([`No engine can serve ${listNames("model", stopped)}`, "failing"]);
  const incomplete = cells.filter((cell) => cell.missing_engine_count);
  if (incomplete.length) {
    const missingCount = sumCells("missing_engine_count");
    const counts = `${formatCount(missingCount)} of ${formatCount(missingCount + sumCells("engine_count"))}`;
    notices.push([`${counts} engines missing${nameLocation(incomplete)}`, "warning"]);
  }
  const unresponsive = cells.filter((cell) => cell.unresponsive_engine_count);
  if (unresponsive.length) {
    const count = formatCount(sumCells("unresponsive_engine_count"));
    notices.push([`Engines that do not respond${nameLocation(unresponsive)}: ${count}`, "warning"]);
  }
  const degraded = cells.filter((cell) =>
    cluster.replicated_stores.some((store) => store.unready_member_count && cell.cells.includes(store.cell)));
  if (degraded.length) notices.push([`A store member is not ready for a failover${nameLocation(degraded)}`, "warning"]);
  const isOverloaded = (item) => item.overload_reason && item.overload_reason !== "no_engines";
  const overloaded = cells.filter(isOverloaded);
  if (overloaded.length) {
    const reason = describeReason(overloaded[0].overload_reason);
    const location = nameLocation(overloaded, listModels(isOverloaded));
    notices.push([`Overloaded${location}: rejecting new programs (${reason})`, "warning"]);
  }
  if (resizeStep) notices.push([`Resizing: ${resizeStep}`, "notice"]);
  return notices.length ? notices : [["All shards serving", "healthy"]];
}
