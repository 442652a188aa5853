// Polls the gateway, and marks the page as stale while the gateway does not answer.

import { formatDuration, getElement } from "./charts.js";
import { drawHealth } from "./health.js";
import { extendHistory } from "./history.js";
import { drawOverview } from "./overview.js";
import { encodeProgramQuery } from "./programs.js";
import { drawTimeline } from "./timeline.js";

const POLL_INTERVAL_MS = 1500;
const STALE_AFTER_MS = 5000;
const REQUEST_TIMEOUT_MS = 10_000;

let receivedAtMs = null;
let lastError = "";
let lastOverview = null;
let selectedProgram = null;
let pollTimer = null;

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
  if (ageMs > STALE_AFTER_MS) drawHealth([[`Stale: data is ${formatDuration(ageMs / 1000)} old (${cause})`, "failing"]]);
  else if (receivedAtMs === null && lastError) drawHealth([[`No data (${cause})`, "failing"]]);
}

async function pollOverview() {
  const selector = getElement("scope"), scope = selector.value, programQuery = encodeProgramQuery();
  const isCurrent = () => scope === selector.value && programQuery === encodeProgramQuery();
  pollTimer = null;
  try {
    const overview = await fetchJson("overview", `${scope}&${programQuery}`);
    [receivedAtMs, lastError] = [Date.now(), ""];
    lastOverview = extendHistory(scope, overview);
    if (isCurrent()) drawOverview(lastOverview);
  } catch (error) {
    lastError = error.name === "TimeoutError" ? "" : error.message;
    // A resize has removed the cell, or the model is retired.
    if (["invalid_cell", "model_not_found"].includes(error.cause)) selector.value = "";
  }
  drawStaleness();
  pollTimer = setTimeout(pollOverview, isCurrent() ? POLL_INTERVAL_MS : 0);
}

/** Applies a changed selection at once. A poll that is in flight repeats itself instead. */
function refreshOverview() {
  if (lastOverview) drawOverview(lastOverview);
  if (pollTimer === null) return;
  clearTimeout(pollTimer);
  pollOverview();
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

getElement("tenant-filter").addEventListener("input", () => lastOverview && drawOverview(lastOverview));
for (const id of ["scope", "service-class"]) getElement(id).addEventListener("change", refreshOverview);
document.addEventListener("sort", refreshOverview);
document.addEventListener("program", ({ detail }) => {
  selectProgram(...detail);
  getElement("program-form").scrollIntoView({ block: "nearest" });
});
getElement("program-form").addEventListener("submit", (event) => {
  event.preventDefault();
  selectProgram(getElement("tenant").value, getElement("program-id").value);
});
setInterval(drawStaleness, 1000);
pollOverview();
