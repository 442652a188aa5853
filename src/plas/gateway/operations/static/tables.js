// Draws the tables of the reply of /dashboard/overview.

import {
  UNKNOWN, getElement, formatCompact, formatCount, formatDuration, formatPercent, markCount, markRatio,
} from "./charts.js";
import { describeReason } from "./health.js";
import { drawTable, numberColumn, setDefaultOrder, textColumn } from "./sorting.js";

const SEVERITIES = { serving: "", retired: "", resizing: "notice", draining: "notice", overloaded: "warning", slow: "warning" };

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

/** An interactive tenant's requests can select the batch class. */
function describeClass({ service_class: serviceClass, batch_service_us: batchUs, service_us: serviceUs }) {
  return serviceClass !== "batch" && batchUs ? `${formatPercent(batchUs / serviceUs)} batch` : serviceClass;
}

const formatAge = (nowS, timeS) => `${formatDuration(Math.max(0, nowS - timeS))} ago`;

setDefaultOrder("tenants", "Service");

export function drawTenants(overview) {
  const { tenants, summary, time_unix_s: nowS, windows_s: windows, is_partial: isPartial } = overview;
  const formatRejections = (count) => formatTotal(summary, count, isPartial.rejections);
  const formatRecent = (count) => formatTotal(summary, count, isPartial.tenants);
  const formatTokens = (count) => (isPartial.tenants ? "≥ " : "") + formatCompact(count);
  const formatCurrent = (count) => formatTotal(summary, count);
  const filter = getElement("tenant-filter").value.toLowerCase();
  const listReasons = (row) => Object.entries(row.rejections.request_counts).sort((a, b) => b[1] - a[1]);
  const shownCount = drawTable("tenants", tenants.filter((row) => row.tenant.toLowerCase().includes(filter)), {
    "Tenant": textColumn((row) => row.tenant || "(others)"),
    "Weight": numberColumn("weight"),
    "Service": numberColumn("service_share",
      (share) => (summary.engine_count === null ? UNKNOWN : markRatio(formatPercent(share), isPartial.tenants))),
    "Admitted programs": numberColumn("admitted_program_count", formatRecent),
    "Rejected programs": numberColumn((row) => row.rejections.program_count, formatRejections),
    "Rejected requests": numberColumn((row) => listReasons(row).reduce((total, item) => total + item[1], 0), formatRejections),
    "Last rejection": numberColumn((row) => row.rejections.last_unix_s || null, (lastS) => (lastS ? formatAge(nowS, lastS) : "")),
    "Main reason": textColumn((row) => describeReason(listReasons(row)[0]?.[0]), (text) => text ?? ""),
    "Live programs": numberColumn("live_program_count", formatCurrent),
    "Running calls": numberColumn("running_call_count", formatCurrent),
    "Waiting calls": numberColumn("waiting_call_count", formatCurrent),
    "Queued programs": numberColumn("queued_program_count", formatCurrent),
    "Prompt tokens": numberColumn("prompt_tokens", formatTokens),
    "Output tokens": numberColumn("output_tokens", formatTokens),
    "Class": textColumn(describeClass),
  }, (row) => (listReasons(row).length ? "warning" : ""));
  const affectedCount = tenants.filter((row) => listReasons(row).length).length;
  getElement("tenant-window").textContent = `${shownCount} of ${tenants.length} shown; `
    + `${formatRejections(affectedCount)} had rejections in the last ${formatDuration(windows.rejections)}; `
    + `service, tokens and admissions cover ${formatDuration(windows.tenants)}`;
  getElement("tenant-note").textContent = describeGap(summary, isPartial.tenants);
}

export function drawParts({ models, cells, cluster, scope_cells: scopeCells, state_descriptions: descriptions }) {
  const formatRowTotal = (count, row) => formatTotal(row, count);
  const summaryColumns = {
    "State": textColumn((row) => (row.state === "serving" && row.missing_engine_count ? "engines missing" : descriptions[row.state])),
    "Shards up": numberColumn((row) => row.shard_count - row.unavailable_shard_count, (count, row) => `${count} of ${row.shard_count}`),
    "Engines": numberColumn("engine_count", formatRowTotal),
    "Missing": numberColumn("missing_engine_count", formatRowTotal),
    "Needed": numberColumn("desired_engine_count", formatCount),
    "Utilization": numberColumn("utilization", (share, row) => markRatio(formatPercent(share), row.has_partial_utilization)),
  };
  const { "Missing": _, ...modelColumns } = summaryColumns; // A missing server reports no model.
  drawTable("models", models, { "Model": textColumn((row) => row.model || null), ...modelColumns }, getSeverity);
  drawTable("cells", cells, { "Cell": textColumn((row) => row.cells[0]), ...summaryColumns }, getSeverity);
  const createCountColumn = (field) => numberColumn((row) => (row.owner === null ? null : row[field]), formatCount);
  drawTable("shards", cluster.shards.filter((row) => scopeCells.includes(row.cell)), {
    "Cell": textColumn("cell"),
    "Shard": textColumn("shard"),
    "State": textColumn((row) => descriptions[row.state]),
    "Owner": textColumn("owner"),
    "Engines": createCountColumn("engine_count"),
    "Live programs": createCountColumn("live_program_count"),
    "Running calls": createCountColumn("running_call_count"),
    "Waiting calls": createCountColumn("waiting_call_count"),
  }, getSeverity);
}

export function drawEngines({ engines, summary, time_unix_s: nowS, windows_s: windows, is_partial: isPartial }) {
  const describeState = (state) => state.replace("_", " ");
  const formatIfKnown = (format) => (value) => (value === null ? "–" : format(value));
  const formatRecent = formatIfKnown((count) => markCount(count, isPartial.engines));
  const shownCount = drawTable("engines", engines.rows, {
    "Engine": textColumn("name"),
    "State": textColumn("state", describeState),
    "Running": numberColumn("running_count"),
    "Waiting": numberColumn("waiting_count"),
    "Speed": numberColumn("speed", formatIfKnown(formatPercent)),
    "Tokens/s per call": numberColumn("tokens_per_s", formatIfKnown((rate) => markRatio(formatCompact(rate), isPartial.engines))),
    "Completed calls": numberColumn("completed_count", formatRecent),
    "Errors": numberColumn("error_count", formatRecent),
    "Last error": numberColumn((row) => row.last_error?.[0], (timeS, row) => (timeS ? `${row.last_error[1]}, ${formatAge(nowS, timeS)}` : "")),
    "Model": textColumn("model"),
    "Cell": numberColumn("cell"),
    "Shard": numberColumn("shard"),
  }, (row) => getSeverity(row) || (row.error_count ? "warning" : ""));
  getElement("engine-summary").textContent = [
    `${shownCount} of ${engines.rows.length} rows shown`,
    ...Object.entries(engines.state_counts).map(([state, count]) => `${count} ${describeState(state)}`),
    ...(summary.unreachable_shard_count ? ["those of unreachable shards are unknown"] : []),
  ].join("; ");
  getElement("engine-note").textContent = "Speed is relative to the median engine of the same model. "
    + `Tokens, completed calls and errors cover ${formatDuration(windows.engines)}.`;
}

export function drawEvents({ events }) {
  drawTable("events", events.toReversed(), {
    "Time": textColumn("time_unix_s", (timeS) => new Date(1000 * timeS).toLocaleString("sv").slice(5)), // MM-DD HH:MM:SS
    "Cell": textColumn("cell", (cell) => cell ?? "all"),
    "Event": textColumn("message"),
  }, (row) => (row.is_failure ? "failing" : ""));
}
