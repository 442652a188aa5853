// Polls the gateway and redraws the page. The page keeps the history; the gateway has none.

import {
  createElement, drawEngines, drawSlowdowns, drawTimeSeries, drawTimeline,
  formatCompact, formatPercent, formatSeconds,
} from "./charts.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
const MAX_SAMPLES = 300;

const getElement = (id) => document.getElementById(id);
const formatCount = (value) => Math.round(value).toLocaleString("en");

let samples = [];
let previousOverview = null;
let selectedProgram = null;

async function fetchJson(name, parameters) {
  const url = new URL(`${name}?${new URLSearchParams(parameters)}`, import.meta.url);
  url.username = url.password = ""; // fetch refuses a URL with credentials.
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}

/** Adds a sample of rates, unless a takeover has reset a shard's counters since the last poll. */
function recordSample(overview) {
  const previous = previousOverview;
  previousOverview = overview;
  const listEpochs = ({ cluster }) => cluster.shards.map((shard) => shard.epoch).join();
  if (!previous || listEpochs(previous) !== listEpochs(overview)) return;
  const getRate = (name) =>
    ((overview.cluster.counters[name] ?? 0) - (previous.cluster.counters[name] ?? 0))
    / (overview.time_unix_s - previous.time_unix_s);
  samples = [...samples.slice(1 - MAX_SAMPLES), {
    timeS: overview.time_unix_s,
    running: overview.cluster.running_call_count,
    waiting: overview.cluster.waiting_call_count,
    completed: getRate("calls_completed"),
    admitted: getRate("programs_admitted"),
    rejected: getRate("programs_rejected"),
  }];
}

function drawTable(id, headings, rows) {
  const createRow = (tag, cells, attributes = {}) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, attributes, cell)));
  getElement(id).replaceChildren(
    createRow("th", headings),
    ...rows.map(({ cells, isFailing }) => createRow("td", cells, isFailing ? { class: "failing" } : {})));
}

function drawHealth(text, isFailing) {
  getElement("health").textContent = text;
  getElement("health").classList.toggle("failing", isFailing);
}

function drawHeader(cluster) {
  const scale = cluster.time_scale === 1 ? "" : ` · time scale ${cluster.time_scale}×`;
  getElement("settings").textContent = `policy ${cluster.policy} · promotion after `
    + `${cluster.promotion_threshold_s} s · progress bound ${cluster.progress_bound_s} s${scale}`;
  const cellSelect = getElement("cell");
  for (let cell = cellSelect.length; cell < cluster.cell_count; cell++) cellSelect.add(new Option(cell));
  getElement("cell-label").hidden = cluster.cell_count === 1;
  const count = cluster.unavailable_shard_count;
  drawHealth(count ? `${count} of ${cluster.shard_count} shards unavailable` : "All shards serving", count > 0);
}

function drawTotals(cluster) {
  const { counters } = cluster;
  const formatShare = (part, total) => (total ? formatPercent(part / total) : "–");
  const totals = {
    "Engines": formatCount(cluster.engine_count),
    "Live programs": formatCount(cluster.live_program_count),
    "Calls per second": formatCount(samples.at(-1)?.completed ?? 0),
    "Calls completed": formatCount(counters.calls_completed ?? 0),
    "Cache hit rate": formatShare(counters.cached_tokens, counters.prompt_tokens),
    "Calls promoted": formatCount(counters.calls_promoted ?? 0),
    "Refusals": formatCount(counters.programs_rejected ?? 0),
    "Attempts lost": formatCount(counters.attempts_lost ?? 0),
  };
  getElement("totals").replaceChildren(...Object.entries(totals).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value))));
}

function createProgramButton({ tenant, program_id: programId }) {
  const button = createElement("button", { title: programId }, programId);
  button.addEventListener("click", () => {
    getElement("tenant").value = tenant;
    getElement("program-id").value = programId;
    getElement("program-form").requestSubmit();
  });
  return button;
}

function drawOverview({ cluster, slowdowns, engines, programs }) {
  drawHeader(cluster);
  drawTotals(cluster);
  drawTimeSeries(getElement("load-chart"), samples, [
    { key: "running", label: "on engines", color: "blue" },
    { key: "waiting", label: "waiting in shards", color: "red" },
  ]);
  drawTimeSeries(getElement("admission-chart"), samples, [
    { key: "rejected", label: "refused", color: "red" },
    { key: "admitted", label: "admitted", color: "teal" },
  ]);
  drawSlowdowns(getElement("slowdown-chart"), slowdowns);
  drawEngines(getElement("engine-chart"), engines);
  drawTable("shards", ["Shard", "Owner", "Epoch", "Engines", "Programs"], cluster.shards.map((shard) => ({
    cells: [shard.shard, shard.owner ?? "unavailable", shard.epoch, shard.engine_count,
      formatCount(shard.live_program_count)],
    isFailing: shard.owner === null,
  })));
  // Rows that move under the pointer or the keyboard focus could not be selected.
  if (!getElement("programs").matches(":hover, :has(:focus-visible)")) {
    drawTable("programs", ["Program", "Tenant", "Calls", "Service"], programs.map((program) => ({
      cells: [createProgramButton(program), program.tenant, formatCompact(program.call_count),
        formatSeconds(program.service_us / 1e6)],
    })));
  }
}

async function refreshTimeline() {
  const program = selectedProgram;
  const timeline = await fetchJson("timeline", program).catch((error) => ({ error }));
  if (program !== selectedProgram) return;
  if (timeline.error) {
    getElement("timeline-summary").textContent = "";
    getElement("timeline-chart").textContent = timeline.error.message;
    return;
  }
  getElement("timeline-summary").textContent = `${program.program_id}: ${timeline.status}, `
    + `${timeline.call_count} calls, ${formatSeconds(timeline.service_us / 1e6)} of service`;
  drawTimeline(getElement("timeline-chart"), timeline.calls);
}

async function pollGateway() {
  const cell = getElement("cell").value || "0";
  try {
    const overview = await fetchJson("overview", { cell });
    if (cell === (getElement("cell").value || "0")) {
      recordSample(overview);
      drawOverview(overview);
    }
  } catch (error) {
    drawHealth(`No data from the gateway: ${error.message}`, true);
  }
  if (selectedProgram) await refreshTimeline();
  setTimeout(pollGateway, POLL_INTERVAL_MS);
}

getElement("cell").addEventListener("change", () => {
  samples = [];
  previousOverview = null;
});
getElement("program-form").addEventListener("submit", (event) => {
  event.preventDefault();
  selectedProgram = { tenant: getElement("tenant").value, program_id: getElement("program-id").value };
  refreshTimeline();
});
pollGateway();
