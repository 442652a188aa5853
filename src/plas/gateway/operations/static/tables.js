// Draws the tables of the reply of /dashboard/overview.

import {
  UNKNOWN, createElement, getElement, formatCompact, formatCount, formatDuration, formatPercent, formatSeconds,
  markCount, markRatio,
} from "./charts.js";
import { describeReason } from "./health.js";

const MAX_TENANT_ROWS = 200;
const SEVERITIES = { serving: "", retired: "", resizing: "notice", draining: "notice", overloaded: "warning" };

const getSeverity = (row) => (SEVERITIES[row.state] ?? "failing") || (row.missing_engine_count ? "warning" : "");

/** Formats a count of the scope of `summary`. By default it is a current one, which lacks only unreachable shards. */
export function formatTotal(summary, value, isPartial = summary.unreachable_shard_count > 0) {
  return isPartial && summary.engine_count === null && !value ? UNKNOWN : markCount(value, isPartial);
}

/** Returns the note for a panel whose window contains missing data. */
export function describeGap(summary, isPartial) {
  if (!isPartial) return "";
  return summary.unreachable_shard_count ? "Partial: a shard does not answer." : "Partial: statistics restart at a takeover or resize.";
}

/** `columns` maps each heading to its cell of a row. A heading that starts with # is numeric. */
function drawTable(id, rows, columns, getRowClass = () => "") {
  const createRow = (tag, className, getContent) => createElement("tr", { class: className },
    ...Object.entries(columns).map(([heading, getCell]) =>
      createElement(tag, heading.startsWith("#") ? { class: "number" } : {}, getContent(heading, getCell))));
  getElement(id).replaceChildren(
    createRow("th", "", (heading) => heading.replace("#", "")),
    ...rows.map((row) => createRow("td", getRowClass(row), (_, getCell) => getCell(row))));
}

/** An interactive tenant's requests can select the batch class. */
function describeClass({ service_class: serviceClass, batch_service_us: batchUs, service_us: serviceUs }) {
  return serviceClass !== "batch" && batchUs ? `${formatPercent(batchUs / serviceUs)} batch` : serviceClass;
}

export function drawTenants(overview) {
  const { tenants, summary, time_unix_s: nowS, windows_s: windows, is_partial: isPartial } = overview;
  const formatRejections = (count) => formatTotal(summary, count, isPartial.rejections);
  const filter = getElement("tenant-filter").value.toLowerCase();
  const rows = tenants.filter((row) => row.tenant.toLowerCase().includes(filter)).slice(0, MAX_TENANT_ROWS);
  const listReasons = (row) => Object.entries(row.rejections.request_counts).sort((a, b) => b[1] - a[1]);
  const affectedCount = tenants.filter((row) => listReasons(row).length).length;
  getElement("tenant-window").textContent = `${rows.length} of ${tenants.length} shown; `
    + `${formatRejections(affectedCount)} had rejections in the last ${formatDuration(windows.rejections)}; `
    + `service and admissions cover ${formatDuration(windows.tenants)}`;
  getElement("tenant-note").textContent = describeGap(summary, isPartial.tenants);
  drawTable("tenants", rows, {
    "Tenant": (row) => row.tenant || "(others)",
    "#Weight": (row) => row.weight,
    "#Service": (row) =>
      (summary.engine_count === null ? UNKNOWN : markRatio(formatPercent(row.service_share), isPartial.tenants)),
    "#Admitted programs": (row) => formatTotal(summary, row.admitted_program_count, isPartial.tenants),
    "#Rejected programs": (row) => formatRejections(row.rejections.program_count),
    "#Rejected requests": (row) => formatRejections(listReasons(row).reduce((total, item) => total + item[1], 0)),
    "#Last rejection": ({ rejections: { last_unix_s: lastS } }) =>
      (lastS ? `${formatDuration(Math.max(0, nowS - lastS))} ago` : ""),
    "Main reason": (row) => describeReason(listReasons(row)[0]?.[0] ?? ""),
    "#Live programs": (row) => formatTotal(summary, row.live_program_count),
    "#Running calls": (row) => formatTotal(summary, row.running_call_count),
    "#Waiting calls": (row) => formatTotal(summary, row.waiting_call_count),
    "#Queued programs": (row) => formatTotal(summary, row.queued_program_count),
    "Class": describeClass,
  }, (row) => (listReasons(row).length ? "warning" : ""));
}

export function drawParts({ models, cells, cluster, scope_cells: scopeCells, state_descriptions: descriptions }) {
  const summaryColumns = {
    "State": (row) => (row.state === "serving" && row.missing_engine_count ? "engines missing" : descriptions[row.state]),
    "#Shards up": (row) => `${row.shard_count - row.unavailable_shard_count} of ${row.shard_count}`,
    "#Engines": (row) => formatTotal(row, row.engine_count),
    "#Missing": (row) => formatTotal(row, row.missing_engine_count),
    "#Needed": (row) => formatCount(row.desired_engine_count),
    "#Utilization": (row) => markRatio(formatPercent(row.utilization), row.has_partial_utilization),
  };
  const { "#Missing": _, ...modelColumns } = summaryColumns; // A missing server reports no model.
  drawTable("models", models, { "Model": (row) => row.model || "–", ...modelColumns }, getSeverity);
  drawTable("cells", cells, { "Cell": (row) => row.cells[0], ...summaryColumns }, getSeverity);
  const formatField = (field) => (row) => (row.owner === null ? UNKNOWN : formatCount(row[field]));
  drawTable("shards", cluster.shards.filter((row) => scopeCells.includes(row.cell)), {
    "Cell": (row) => row.cell,
    "Shard": (row) => row.shard,
    "State": (row) => descriptions[row.state],
    "Owner": (row) => row.owner ?? "–",
    "#Engines": formatField("engine_count"),
    "#Live programs": formatField("live_program_count"),
    "#Running calls": formatField("running_call_count"),
    "#Waiting calls": formatField("waiting_call_count"),
  }, getSeverity);
}

export function drawEngines({ engines, summary }) {
  const describeState = (state) => state.replace("_", " ");
  const counts = Object.entries(engines.state_counts).map(([state, count]) => `${count} ${describeState(state)}`);
  if (summary.unreachable_shard_count) counts.push("those of unreachable shards are unknown");
  getElement("engine-summary").textContent = [...counts, `${counts.length ? "then " : ""}the busiest`].join(", ");
  drawTable("engines", engines.rows, {
    "Engine": (row) => row.name,
    "State": (row) => describeState(row.state),
    "#Running": (row) => row.running_count ?? "–",
    "#Waiting": (row) => row.waiting_count ?? "–",
    "#Cell": (row) => row.cell,
    "#Shard": (row) => row.shard ?? "–",
  }, getSeverity);
}

export function drawEvents({ events }) {
  drawTable("events", events.toReversed(), {
    "Time": (row) => new Date(1000 * row.time_unix_s).toLocaleString("sv").slice(5), // MM-DD HH:MM:SS
    "Cell": (row) => row.cell ?? "all",
    "Event": (row) => row.message,
  }, (row) => (row.is_failure ? "failing" : ""));
}

export function drawPrograms({ programs, summary }, selectProgram) {
  getElement("program-note").textContent = describeGap(summary, summary.unreachable_shard_count > 0);
  // Rows that move under the pointer or the keyboard focus could not be selected.
  if (getElement("programs").matches(":hover, :has(:focus-visible)")) return;
  const createButton = ({ tenant, program_id: programId }) => {
    const button = createElement("button", { title: programId }, programId);
    button.addEventListener("click", () => selectProgram(tenant, programId));
    return button;
  };
  drawTable("programs", programs, {
    "Program": createButton,
    "Tenant": (row) => row.tenant,
    "#Calls": (row) => formatCompact(row.call_count),
    "#Service": (row) => formatSeconds(row.service_us / 1e6),
  });
}
