// Draws the reply of /dashboard/overview.

import {
  createElement, drawSlowdowns, drawTimeSeries, getElement,
  formatCompact, formatCount, formatDuration, formatPercent, formatSeconds,
} from "./charts.js";

const REASON_DESCRIPTIONS = {
  backlog: "the backlog is too long",
  active_programs: "too many programs have an open call",
  no_engines: "no engine could serve",
  tenant_share: "above the tenant's share",
  tenant_program_limit: "the tenant's program limit",
  tenant_token_limit: "the tenant's token limit",
};

const describeReason = (reason) => REASON_DESCRIPTIONS[reason] ?? reason;
const getSeverity = (state) => ({ serving: "", overloaded: "warning", draining: "warning" })[state] ?? "failing";

/** `columns` maps each heading to its cell of a row. A heading that starts with # is numeric. */
function drawTable(id, rows, columns, getRowClass = () => "") {
  const createRow = (tag, className, getContent) => createElement("tr", { class: className },
    ...Object.entries(columns).map(([heading, getCell]) =>
      createElement(tag, heading.startsWith("#") ? { class: "number" } : {}, getContent(heading, getCell))));
  getElement(id).replaceChildren(
    createRow("th", "", (heading) => heading.replace("#", "")),
    ...rows.map((row) => createRow("td", getRowClass(row), (_, getCell) => getCell(row))));
}

export function drawHealth(text, severity) {
  getElement("health").textContent = text;
  getElement("health").className = severity;
}

function drawHeader({ cell, cells, cluster, state_descriptions: descriptions }) {
  const scale = cluster.time_scale === 1 ? "" : ` · time scale ${cluster.time_scale}×`;
  getElement("settings").textContent = `policy ${cluster.policy} · promotion after `
    + `${cluster.promotion_threshold_s} s · progress bound ${cluster.progress_bound_s} s${scale}`;
  if (getElement("cell").length !== cells.length) {
    getElement("cell").replaceChildren(...cells.map((item) => new Option(item.cell)));
    getElement("cell").value = cell;
  }
  getElement("cell-label").hidden = cells.length === 1;
  const sumCells = (field) => cells.reduce((total, item) => total + item[field], 0);
  const failed = cells.find((item) => item.unavailable_shard_count);
  const overloaded = cells.find((item) => item.state === "overloaded");
  const nameCell = (item) => (cells.length > 1 ? ` in cell ${item.cell}` : "");
  if (failed) {
    drawHealth(`${sumCells("unavailable_shard_count")} of ${sumCells("shard_count")} shards unavailable: `
      + `${descriptions[failed.state]}${nameCell(failed)}`, "failing");
  } else if (overloaded) {
    const reason = describeReason(overloaded.overload_reason);
    drawHealth(`Overloaded${nameCell(overloaded)}: rejecting new programs (${reason})`, "warning");
  } else {
    drawHealth("All shards serving", "healthy");
  }
}

function drawTotals({ cell, cells, cluster, samples, call_count: callCount, recent_counters: recent }) {
  const summary = cells.find((item) => item.cell === cell);
  const headroom = summary.engine_count - summary.desired_engine_count;
  const period = `last ${formatDuration(samples.length ? samples.at(-1).time_unix_s - samples[0].time_unix_s : 0)}`;
  const hitRate = recent.prompt_tokens ? formatPercent(recent.cached_tokens / recent.prompt_tokens) : "–";
  const totals = [
    ["Engines serving", formatCount(cluster.engine_count), headroom < 0 ? `${-headroom} too few` : `${headroom} spare`],
    ["Utilization", formatPercent(summary.utilization), "of capacity"],
    ["Live programs", formatCount(cluster.live_program_count), "in memory"],
    ["Calls per second", formatCount(samples.at(-1)?.calls_per_s ?? 0), "completed"],
    ["Calls completed", formatCount(callCount), "all time"],
    ["Cache hit rate", hitRate, period],
    ["Programs rejected", formatCount(recent.distinct_programs_rejected), period],
    ["Attempts lost", formatCount(recent.attempts_lost), period],
  ];
  getElement("totals").replaceChildren(...totals.map(([label, value, note]) => createElement("div", {},
    createElement("dt", {}, label), createElement("dd", {}, value), createElement("small", {}, note))));
}

function drawCharts({ samples, slowdowns, time_unix_s: nowS, windows_s: windows }) {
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
  const period = `last ${formatDuration(windows.slowdowns)}`;
  getElement("slowdown-window").textContent = `estimated, by calls per program, ${period}`;
  if (slowdowns.some((group) => group.program_count)) drawSlowdowns(getElement("slowdown-chart"), slowdowns);
  else getElement("slowdown-chart").textContent = `No program has completed a call in the ${period}.`;
}

function drawTenants({ tenants, windows_s: windows }) {
  const listReasons = (row) => Object.entries(row.rejection_counts).sort((a, b) => b[1] - a[1]);
  getElement("tenant-window").textContent = `service, admissions and rejections of the last ${formatDuration(windows.tenants)}`;
  drawTable("tenants", tenants, {
    "Tenant": (row) => row.tenant || "(others)",
    "#Weight": (row) => row.weight,
    "#Service": (row) => formatPercent(row.service_share),
    "#Admitted programs": (row) => formatCount(row.admitted_program_count),
    "#Rejected programs": (row) => formatCount(row.rejected_program_count),
    "#Rejected requests": (row) => formatCount(listReasons(row).reduce((total, item) => total + item[1], 0)),
    "Main reason": (row) => describeReason(listReasons(row)[0]?.[0] ?? ""),
    "#Live programs": (row) => formatCount(row.live_program_count),
    "#Running calls": (row) => formatCount(row.running_call_count),
    "#Waiting calls": (row) => formatCount(row.waiting_call_count),
  }, (row) => (listReasons(row).length ? "warning" : ""));
}

function drawFleet({ cells, cluster, engines, events, state_descriptions: descriptions }) {
  const getStateClass = (row) => getSeverity(row.state);
  getElement("engine-summary").textContent = `${engines.unhealthy_count} unhealthy, then the busiest`;
  drawTable("engines", [...engines.unhealthy, ...engines.busiest], {
    "Engine": (row) => row.name,
    "State": (row) => row.state.replace("_", " "),
    "#Running": (row) => row.running_count,
    "#Waiting": (row) => row.waiting_count,
    "#Shard": (row) => row.shard ?? "–",
  }, getStateClass);
  drawTable("events", events, {
    "Time": (row) => new Date(1000 * row.time_unix_s).toLocaleString("sv").slice(5), // MM-DD HH:MM:SS
    "Cell": (row) => row.cell,
    "Event": (row) => row.message,
  }, (row) => (row.is_failure ? "failing" : ""));
  drawTable("cells", cells, {
    "Cell": (row) => row.cell,
    "State": (row) => descriptions[row.state],
    "#Shards up": (row) => `${row.shard_count - row.unavailable_shard_count} of ${row.shard_count}`,
    "#Engines": (row) => row.engine_count,
    "#Utilization": (row) => formatPercent(row.utilization),
  }, getStateClass);
  drawTable("shards", cluster.shards, {
    "Shard": (row) => row.shard,
    "State": (row) => descriptions[row.state],
    "Owner": (row) => row.owner ?? "–",
    "#Engines": (row) => row.engine_count,
    "#Programs": (row) => formatCount(row.live_program_count),
  }, getStateClass);
}

function drawPrograms(programs, selectProgram) {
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

/** `selectProgram(tenant, programId)` is called when the user clicks a listed program. */
export function drawOverview(overview, selectProgram) {
  for (const draw of [drawHeader, drawTotals, drawCharts, drawTenants, drawFleet]) draw(overview);
  drawPrograms(overview.programs, selectProgram);
}
