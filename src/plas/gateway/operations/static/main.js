// Polls the gateway, and marks the page as stale while the gateway does not answer.

import { formatDuration, getElement } from "./charts.js";
import { drawHealth, drawOverview } from "./overview.js";
import { drawTimeline } from "./timeline.js";

const POLL_INTERVAL_MS = 1500;
const STALE_AFTER_MS = 5000;
const REQUEST_TIMEOUT_MS = 10_000;

let receivedAtMs = null;
let lastError = "";
let selectedCell = null;
let selectedProgram = null;

async function fetchJson(name, parameters) {
  const url = new URL(`${name}?${new URLSearchParams(parameters)}`, import.meta.url);
  url.username = url.password = ""; // fetch rejects a URL with credentials.
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.ok) return response.json();
  const { error } = await response.json().catch(() => ({}));
  throw new Error(error?.message ?? `status ${response.status}`, { cause: error?.code });
}

function drawStaleness() {
  const ageMs = Date.now() - (receivedAtMs ?? Date.now());
  const cause = lastError || "the gateway does not answer";
  document.body.classList.toggle("stale", ageMs > STALE_AFTER_MS);
  if (ageMs > STALE_AFTER_MS) drawHealth(`Stale: data is ${formatDuration(ageMs / 1000)} old (${cause})`, "failing");
  else if (receivedAtMs === null && lastError) drawHealth(`No data (${cause})`, "failing");
}

async function pollOverview() {
  const cell = selectedCell;
  try {
    const overview = await fetchJson("overview", cell === null ? {} : { cell });
    [receivedAtMs, lastError] = [Date.now(), ""];
    if (cell === selectedCell) drawOverview(overview, selectProgram);
  } catch (error) {
    lastError = error.name === "TimeoutError" ? "" : error.message;
    if (error.cause === "invalid_cell") selectedCell = null; // A resize has removed the cell.
  }
  drawStaleness();
  setTimeout(pollOverview, POLL_INTERVAL_MS);
}

/** Redraws the timeline of `program` until it has finished or another program is selected. */
async function pollTimeline(program, otherTenants = null) {
  if (program !== selectedProgram) return;
  const timeline = await fetchJson("timeline", program).catch((error) => ({ error }));
  if (program !== selectedProgram) return;
  if (timeline.error) {
    getElement("timeline-summary").textContent = "";
    getElement("timeline-chart").textContent = timeline.error.message;
    if (!program.tenant) return; // A search of all tenants is too expensive to repeat.
  } else {
    program.tenant = timeline.tenant;
    otherTenants ??= timeline.other_tenants;
    drawTimeline(program.program_id, timeline, otherTenants);
    if (timeline.is_complete) return;
  }
  setTimeout(pollTimeline, POLL_INTERVAL_MS, program, otherTenants);
}

function selectProgram(tenant, programId) {
  getElement("program-id").value = programId;
  selectedProgram = { tenant, program_id: programId };
  pollTimeline(selectedProgram);
}

getElement("cell").addEventListener("change", (event) => { selectedCell = event.target.value; });
getElement("program-form").addEventListener("submit", (event) => {
  event.preventDefault();
  selectProgram(getElement("tenant").value, getElement("program-id").value);
});
setInterval(drawStaleness, 1000);
pollOverview();
