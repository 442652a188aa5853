// Draws the reply of /dashboard/timeline: one row per call, and the program's time by phase.

import {
  Plot, chooseTicks, createLegend, createShape, formatCompact, formatSeconds, getElement,
} from "./charts.js";

const PHASES = {
  rejected: { label: "rejected", color: "brown" },
  earlier_calls: { label: "earlier calls", color: "blank" },
  dependencies: { label: "dependencies", color: "gray" },
  shard_queue: { label: "shard queue and rejections", color: "red" },
  recovery: { label: "earlier attempts and commits", color: "purple" },
  engine_queue: { label: "engine queue", color: "amber" },
  running: { label: "on an engine", color: "blue" },
  client: { label: "client, tools and resubmissions", color: "blank" },
};

const sumPhases = (item) => Object.values(item.phases_s).reduce((total, seconds) => total + seconds, 0);

function describeCall(call) {
  return [
    `${call.call_id}: ${call.status}${call.was_promoted ? ", promoted" : ""}`,
    ...Object.entries(call.phases_s).map(([phase, seconds]) => `${PHASES[phase].label}: ${formatSeconds(seconds)}`),
    `${call.cached_tokens} of ${call.prompt_tokens} prompt tokens cached, ${call.output_tokens} output`,
    `attempt ${call.attempt_count} on ${call.engine || "no engine"}${call.model && `, model ${call.model}`}`,
  ].join("\n");
}

function describeProgram(programId, timeline, otherTenants) {
  const mark = timeline.is_partial ? "≥ " : "";
  const rejections = timeline.rejection_count ? `, rejected ${mark}${timeline.rejection_count} times` : "";
  const gap = timeline.is_partial ? ". Partial: after a takeover or resize, earlier rejections or an outage can be missing" : "";
  const others = otherTenants.length ? `. The ID also exists in: ${otherTenants.join(", ")}` : "";
  return `${programId}: ${timeline.status}${timeline.service_class === "batch" ? ", batch" : ""}, ${timeline.call_count} calls, tenant ${timeline.tenant}, `
    + `${mark}${formatSeconds(sumPhases(timeline))} elapsed, ${formatSeconds(timeline.service_us / 1e6)} of service`
    + `${rejections}${gap}${others}`;
}

export function drawTimeline(programId, timeline, otherTenants) {
  const { calls, phases_s: totals } = timeline;
  const container = getElement("timeline-chart");
  // Call times count from the admission, and the axis from the first rejection.
  const startS = totals.earlier_calls || -totals.rejected;
  const spanS = 1.04 * Math.max(0.1, ...calls.map((call) => call.admitted_s + sumPhases(call) - startS));
  const locate = (timeS) => (timeS - startS) / spanS;
  const rowCount = Math.max(12, calls.length);
  const getRow = (index) => [rowCount - index - 0.9, rowCount - index];
  const plot = new Plot(container, Math.max(250, 1.5 * rowCount), [0, rowCount], null);
  for (const tick of chooseTicks(spanS, container.clientWidth < 500 ? 4 : 8).filter((tick) => tick < 0.98 * spanS)) {
    const x = plot.scaleX(tick / spanS);
    plot.svg.append(createShape("line", { x1: x, x2: x, y1: plot.scaleY(rowCount), y2: plot.scaleY(0) }));
    plot.addLabel(tick / spanS, `${formatCompact(totals.rejected + startS + tick)} s`);
  }
  plot.addBar([0, locate(0)], getRow(0), PHASES.rejected.color, `rejected ${timeline.rejection_count} times`);
  calls.forEach((call, index) => {
    let timeS = call.admitted_s;
    for (const [phase, seconds] of Object.entries(call.phases_s)) {
      plot.addBar([locate(timeS), locate(timeS + seconds)], getRow(index), PHASES[phase].color, describeCall(call));
      timeS += seconds;
    }
    if (call.was_promoted) {
      const center = { cx: plot.scaleX(locate(timeS)) + 6, cy: plot.scaleY(getRow(index)[0] + 0.45) };
      plot.svg.append(createShape("circle", { ...center, r: 3.5, class: "teal" }));
    }
  });
  const legend = Object.entries(totals).filter(([, seconds]) => seconds > 0).map(([phase, seconds]) =>
    ({ label: `${PHASES[phase].label}: ${formatSeconds(seconds)}`, color: PHASES[phase].color }));
  legend.push({ label: `completed calls that were promoted: ${calls.filter((call) => call.was_promoted).length}`, color: "teal" });
  if (calls.some((call) => call.status !== "completed" && call.phases_s.running)) {
    legend.push({ label: "includes the engine queue of calls that have not completed", color: "blue" });
  }
  getElement("timeline-summary").textContent = describeProgram(programId, timeline, otherTenants);
  container.replaceChildren(plot.svg, createLegend(legend));
}
