// Draws the reply of /dashboard/overview.

import {
  UNKNOWN, createElement, drawSlowdowns, drawTimeSeries, getElement, formatCount, formatDuration, formatPercent,
  markCount, markRatio,
} from "./charts.js";
import { drawHealth, listNotices } from "./health.js";
import { drawPrograms } from "./programs.js";
import { describeGap, drawEngines, drawEvents, drawParts, drawTenants, formatTotal } from "./tables.js";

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
function countRejectedPrograms({ tenants, samples, is_partial: isPartial, started_unix_s: startedS }) {
  const earlierSamples = samples.filter((sample) => isPartial.rejections && sample.time_unix_s < startedS);
  return Math.max(
    sumField(tenants.map((row) => row.rejections), "program_count"), sumField(earlierSamples, "rejected_program_count"));
}

function drawTotals(overview) {
  const { summary, samples, call_count: callCount, windows_s: windows, is_partial: isPartial } = overview;
  const sumSamples = (key) => sumField(samples, key), lastSample = samples.at(-1);
  // A gateway's first sample has no predecessor, and so no increase.
  const lostCount = samples.length > 1 ? sumSamples("lost_attempt_count") : null;
  const isUnreachable = summary.unreachable_shard_count > 0;
  const hasSampleGaps = isUnreachable || samples.slice(1).some((sample) => sample.has_partial_increases);
  const period = `last ${formatDuration(samples.length ? lastSample.time_unix_s - samples[0].time_unix_s : 0)}`;
  const promptTokens = sumSamples("prompt_tokens");
  const hitRate = formatPercent(promptTokens ? sumSamples("cached_tokens") / promptTokens : null);
  const utilization = markRatio(formatPercent(summary.utilization), summary.has_partial_utilization);
  const missing = summary.missing_engine_count ? `, ${formatTotal(summary, summary.missing_engine_count)} missing` : "";
  const describePart = (count, text) => (count ? `, ${formatCount(count)} ${text}` : "");
  const slow = describePart(overview.engines.state_counts.slow, "slow");
  const failing = describePart(overview.engines.rows.filter((row) => row.error_count).length, "with errors");
  const rejectedBatchCount = sumField(overview.tenants.map((row) => row.rejections), "batch_program_count");
  const totals = [
    ["Engines serving", formatTotal(summary, summary.engine_count), describeHeadroom(summary) + missing + slow + failing],
    ["Utilization", summary.engine_count === null ? UNKNOWN : utilization,
      summary.batch_utilization ? `of capacity, ${formatPercent(summary.batch_utilization)} batch` : "of capacity"],
    ["Live programs", formatTotal(summary, summary.live_program_count),
      summary.queued_program_count ? `in memory, ${formatCount(summary.queued_program_count)} batch queued` : "in memory"],
    ["Calls per second",
      formatTotal(summary, lastSample?.calls_per_s ?? null, isUnreachable || lastSample?.has_partial_increases), "completed"],
    ["Calls completed", markCount(callCount, isPartial.call_count), "all time"],
    ["Cache hit rate", markRatio(hitRate, hasSampleGaps), period],
    ["Programs rejected", formatTotal(summary, countRejectedPrograms(overview), isPartial.rejections),
      `last ${formatDuration(windows.rejections)}${describePart(rejectedBatchCount, "batch")}`],
    ["Attempts lost", formatTotal(summary, lostCount, hasSampleGaps), period],
  ];
  getElement("totals").replaceChildren(...totals.map(([label, value, note]) => createElement("div", {},
    createElement("dt", {}, label), createElement("dd", {}, value), createElement("small", {}, note))));
}

function drawCharts({ samples, time_unix_s: nowS }) {
  const listIfUsed = (series) => (samples.some((sample) => sample[series.key]) ? [series] : []);
  drawTimeSeries(getElement("utilization-chart"), samples, nowS, [
    { key: "utilization", label: "utilization", color: "blue" },
    ...listIfUsed({ key: "batch_utilization", label: "of which batch", color: "purple" }),
  ], "has_partial_utilization", 1, formatPercent);
  drawTimeSeries(getElement("headroom-chart"), samples, nowS, [
    { key: "engine_count", label: "serving", color: "teal" },
    { key: "desired_engine_count", label: "needed", color: "purple" },
  ], "is_partial");
  drawTimeSeries(getElement("load-chart"), samples, nowS, [
    { key: "running_call_count", label: "on engines", color: "blue" },
    { key: "waiting_call_count", label: "waiting in shards", color: "red" },
    ...listIfUsed({ key: "queued_program_count", label: "batch, awaiting admission", color: "purple" }),
  ], "is_partial");
  drawTimeSeries(getElement("admission-chart"), samples, nowS, [
    { key: "admitted_per_s", label: "admitted", color: "teal" },
    { key: "rejected_per_s", label: "rejected, without retries", color: "red" },
  ], "has_partial_increases");
}

function drawSlowdownPanel(overview) {
  const { slowdowns, summary, unadmitted_program_count: unadmittedCount, is_partial: { slowdowns: isPartial } } = overview;
  const period = `last ${formatDuration(overview.windows_s.slowdowns)}`, chart = getElement("slowdown-chart");
  getElement("slowdown-window").textContent = `estimated, by calls per program, ${period}`;
  if (slowdowns.some((group) => group.p50 !== null)) drawSlowdowns(chart, slowdowns);
  else chart.textContent = isPartial ? UNKNOWN : `No program was active in the ${period}.`;
  getElement("slowdown-gap").textContent = describeGap(summary, isPartial);
  getElement("slowdown-note").textContent = "Batch programs do not count, and unfinished ones count with their delay so far. "
    + (overview.scope_model === null ? "" : "Slowdowns and admissions count in the model of a program's first call. ")
    + (unadmittedCount ? `Rejected programs that are not admitted yet count as ∞: ${formatCount(unadmittedCount)}.` : "");
}

export function drawOverview(overview) {
  const panels = [drawHeader, drawTotals, drawCharts, drawSlowdownPanel, drawTenants, drawPrograms, drawParts, drawEngines, drawEvents];
  for (const draw of panels) draw(overview);
}
