// Draws the reply of /dashboard/overview.

import {
  UNKNOWN, createElement, drawSlowdowns, drawTimeSeries, getElement, formatCount, formatDuration, formatPercent,
} from "./charts.js";
import { drawHealth, listNotices } from "./health.js";
import { drawEngines, drawEvents, drawParts, drawPrograms, drawTenants, formatPeriodCount, formatTotal } from "./tables.js";

function drawHeader(overview) {
  const { cells, models, cluster } = overview;
  const scale = cluster.time_scale === 1 ? "" : ` · time scale ${cluster.time_scale}×`;
  getElement("settings").textContent = `policy ${cluster.policy} · promotion after `
    + `${cluster.promotion_threshold_s} s · progress bound ${cluster.progress_bound_s} s${scale}`;
  const createOption = (kind, name) => new Option(`${kind} ${name}`, new URLSearchParams({ [kind]: name }));
  const options = [
    new Option("the whole fleet", ""),
    ...(models.length > 1 ? models.map((item) => createOption("model", item.model)) : []),
    ...(cells.length > 1 ? cells.map((item) => createOption("cell", item.cells[0])) : []),
  ];
  const selector = getElement("scope"), joinValues = (items) => [...items].map((item) => item.value).join();
  if (joinValues(selector.options) !== joinValues(options)) {
    const selected = options.find((option) => option.value === selector.value) ?? options[0];
    selector.replaceChildren(...options);
    selected.selected = true;
  }
  getElement("scope-label").hidden = options.length === 1;
  drawHealth(listNotices(overview));
}

function describeHeadroom({ engine_count: engineCount, desired_engine_count: desiredCount }) {
  if (desiredCount === null) return "need unknown";
  return desiredCount > engineCount ? `${desiredCount - engineCount} too few` : `${engineCount - desiredCount} spare`;
}

const sumField = (items, key) => items.reduce((total, item) => total + item[key], 0);

/** After a takeover and a gateway's restart, only the page's earlier samples have the former owner's programs. */
function countRejectedPrograms({ tenants, samples, has_gaps: hasGaps, started_unix_s: startedS }) {
  const earlierSamples = samples.filter((sample) => hasGaps && sample.time_unix_s < startedS);
  return Math.max(
    sumField(tenants.map((row) => row.rejections), "program_count"), sumField(earlierSamples, "rejected_program_count"));
}

function drawTotals(overview) {
  const { summary, samples, call_count: callCount, windows_s: windows } = overview;
  const sumSamples = (key) => sumField(samples, key);
  // A gateway's first sample has no predecessor, and so no increase.
  const lostCount = samples.length > 1 ? sumSamples("lost_attempt_count") : null;
  const hasSampleGaps = overview.has_gaps || samples.slice(1).some((sample) => sample.calls_per_s === null);
  const period = `last ${formatDuration(samples.length ? samples.at(-1).time_unix_s - samples[0].time_unix_s : 0)}`;
  const promptTokens = sumSamples("prompt_tokens");
  const missing = summary.missing_engine_count ? `, ${summary.missing_engine_count} missing` : "";
  const totals = [
    ["Engines serving", formatTotal(summary, summary.engine_count), describeHeadroom(summary) + missing],
    ["Utilization", summary.engine_count === null ? UNKNOWN : formatPercent(summary.utilization), "of capacity"],
    ["Live programs", formatTotal(summary, summary.live_program_count), "in memory"],
    ["Calls per second", formatTotal(summary, samples.at(-1)?.calls_per_s ?? null), "completed"],
    ["Calls completed", formatCount(callCount), "all time"],
    ["Cache hit rate", formatPercent(promptTokens ? sumSamples("cached_tokens") / promptTokens : null), period],
    ["Programs rejected", formatPeriodCount(overview, countRejectedPrograms(overview)),
      `last ${formatDuration(windows.rejections)}`],
    ["Attempts lost", formatPeriodCount({ summary, has_gaps: hasSampleGaps }, lostCount), period],
  ];
  getElement("totals").replaceChildren(...totals.map(([label, value, note]) => createElement("div", {},
    createElement("dt", {}, label), createElement("dd", {}, value), createElement("small", {}, note))));
}

function drawCharts({ samples, time_unix_s: nowS }) {
  drawTimeSeries(getElement("utilization-chart"), samples, nowS, [
    { key: "utilization", label: "utilization", color: "blue" },
  ], 1, formatPercent);
  drawTimeSeries(getElement("headroom-chart"), samples, nowS, [
    { key: "engine_count", label: "serving", color: "teal" },
    { key: "desired_engine_count", label: "needed", color: "purple" },
  ]);
  drawTimeSeries(getElement("load-chart"), samples, nowS, [
    { key: "running_call_count", label: "on engines", color: "blue" },
    { key: "waiting_call_count", label: "waiting in shards", color: "red" },
  ]);
  drawTimeSeries(getElement("admission-chart"), samples, nowS, [
    { key: "admitted_per_s", label: "admitted", color: "teal" },
    { key: "rejected_per_s", label: "rejected, without retries", color: "red" },
  ]);
}

function drawSlowdownPanel({ slowdowns, summary, unadmitted_program_count: unadmittedCount, windows_s: windows }) {
  const period = `last ${formatDuration(windows.slowdowns)}`, chart = getElement("slowdown-chart");
  getElement("slowdown-window").textContent = `estimated, by calls per program, ${period}`;
  if (slowdowns.some((group) => group.p50 !== null)) drawSlowdowns(chart, slowdowns);
  else chart.textContent = summary.engine_count === null ? UNKNOWN : `No program was active in the ${period}.`;
  getElement("slowdown-note").textContent = "Unfinished programs count with their delay so far. "
    + (unadmittedCount ? `Rejected programs that are not admitted yet count as ∞: ${formatCount(unadmittedCount)}.` : "");
}

/** `selectProgram(tenant, programId)` is called when the user clicks a listed program. */
export function drawOverview(overview, selectProgram) {
  const panels = [drawHeader, drawTotals, drawCharts, drawSlowdownPanel, drawTenants, drawParts, drawEngines, drawEvents];
  for (const draw of panels) draw(overview);
  drawPrograms(overview.programs, selectProgram);
}
