// SVG charts. Every string reaches the page as a text node, never as markup.

const MARGIN = { left: 44, right: 8, top: 8, bottom: 20 };
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatCompact = (value) => COMPACT.format(value);
export const formatPercent = (share) => `${Math.round(100 * share)}%`;
export const formatSeconds = (seconds) => `${seconds.toFixed(seconds < 10 ? 2 : 0)} s`;

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createShape(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

function createLegend(series) {
  const items = series.map(({ label, color }) =>
    createElement("span", {}, createElement("i", { class: color }), label));
  return createElement("div", { class: "legend" }, ...items);
}

/** Returns the ticks from 0 to the first round number that is at least `maximum`. */
function chooseTicks(maximum, intervalCount = 4) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / intervalCount));
  const step = magnitude * [1, 2, 2.5, 5, 10].find((factor) => intervalCount * factor * magnitude >= maximum);
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

/** A plot area. Shapes are placed in shares of its width (x) and in data units (y). */
class Plot {
  constructor(container, height, ticks, formatTick = formatCompact) {
    const width = container.clientWidth;
    this.svg = createShape("svg", { width, height, role: "img" });
    this.scaleX = (share) => MARGIN.left + share * (width - MARGIN.left - MARGIN.right);
    this.scaleY = (value) =>
      MARGIN.top + (1 - value / ticks.at(-1)) * (height - MARGIN.top - MARGIN.bottom);
    for (const tick of formatTick ? ticks : []) {
      const y = this.scaleY(tick);
      this.svg.append(
        createShape("line", { x1: this.scaleX(0), x2: this.scaleX(1), y1: y, y2: y }),
        createShape("text", { x: MARGIN.left - 6, y: y + 4, "text-anchor": "end" }, formatTick(tick)));
    }
  }

  addLabel(share, text, anchor = "middle", y = this.scaleY(0) + 15) {
    this.svg.append(createShape("text", { x: this.scaleX(share), y, "text-anchor": anchor }, text));
  }

  addBar([left, right], [bottom, top], color, title) {
    if (right <= left || top <= bottom) return;
    const x = this.scaleX(left), y = this.scaleY(top);
    const size = { width: Math.max(1, this.scaleX(right) - x), height: this.scaleY(bottom) - y };
    this.svg.append(createShape("rect", { x, y, ...size, class: color }, createShape("title", {}, title)));
  }
}

export function drawTimeSeries(container, samples, series) {
  const values = samples.flatMap((sample) => series.map(({ key }) => sample[key]));
  const plot = new Plot(container, 160, chooseTicks(Math.max(4, ...values)));
  const endS = samples.at(-1)?.timeS ?? 0;
  const spanS = Math.max(30, endS - (samples[0]?.timeS ?? 0));
  for (const { key, color } of series) {
    const points = samples.map((sample) =>
      `${plot.scaleX(1 - (endS - sample.timeS) / spanS)},${plot.scaleY(sample[key])}`);
    plot.svg.append(createShape("polyline", { points: points.join(" "), class: color }));
  }
  plot.addLabel(0, `${Math.round(spanS)} s ago`, "start");
  plot.addLabel(1, "now", "end");
  container.replaceChildren(plot.svg, createLegend(series));
}

export function drawSlowdowns(container, buckets) {
  const series = [{ label: "p50", color: "teal" }, { label: "p99", color: "purple" }];
  const ticks = chooseTicks(1.15 * Math.max(2, ...buckets.map((bucket) => bucket.p99 ?? 0)));
  const plot = new Plot(container, 160, ticks, (tick) => `${formatCompact(tick)}×`);
  buckets.forEach((bucket, index) => {
    const locate = (offset) => (index + offset) / buckets.length;
    plot.addLabel(locate(0.5), `${bucket.calls} calls`);
    series.forEach(({ label, color }, seriesIndex) => {
      const value = bucket[label], left = 0.16 + 0.35 * seriesIndex;
      if (value === null) return;
      const title = `${label} of ${bucket.program_count} programs: ${value.toFixed(2)}`;
      plot.addBar([locate(left), locate(left + 0.33)], [0, value], color, title);
      plot.addLabel(locate(left + 0.165), value.toFixed(1), "middle", plot.scaleY(value) - 3);
    });
  });
  container.replaceChildren(plot.svg, createLegend(series));
}

export function drawEngines(container, engines) {
  const maximum = engines.reduce((count, e) => Math.max(count, e.running_count + e.waiting_count), 4);
  const cachePlot = new Plot(container, 105, [0, 0.5, 1], formatPercent);
  const queuePlot = new Plot(container, 125, chooseTicks(maximum));
  const labelsShards = new Set(engines.map((engine) => engine.shard)).size <= 16;
  engines.forEach((engine, index) => {
    const span = [index / engines.length, (index + 0.8) / engines.length];
    const { running_count: running, waiting_count: waiting } = engine;
    const cacheShare = Math.min(1, engine.used_cache_tokens / engine.cache_tokens);
    const title = `${engine.name}: cache ${formatPercent(cacheShare)}, ${running} running, ${waiting} waiting`;
    cachePlot.addBar(span, [0, cacheShare], "teal", title);
    queuePlot.addBar(span, [0, running], "blue", title);
    queuePlot.addBar(span, [running, running + waiting], "amber", title);
    if (labelsShards && engine.shard !== engines[index - 1]?.shard) {
      queuePlot.addLabel(span[0], `shard ${engine.shard}`, "start");
    }
  });
  container.replaceChildren(cachePlot.svg, queuePlot.svg, createLegend([
    { label: "cache in use", color: "teal" },
    { label: "running calls", color: "blue" },
    { label: "waiting or preempted calls", color: "amber" },
  ]));
}

const PHASES = [
  { label: "dependencies", color: "gray", getSeconds: (call) => call.dependency_wait_s },
  { label: "shard queue (no room)", color: "red", getSeconds: (call) => call.shard_queue_s },
  { label: "engine queue (priority)", color: "amber", getSeconds: (call) => call.engine_queue_s },
  { label: "running", color: "blue", getSeconds: (call) => call.engine_s - call.engine_queue_s },
];

function describeCall(call) {
  return [
    `${call.call_id}: ${call.status}${call.was_promoted ? ", promoted" : ""}`,
    ...PHASES.map((phase) => `${phase.label}: ${formatSeconds(phase.getSeconds(call))}`),
    `${call.cached_tokens} of ${call.prompt_tokens} prompt tokens cached, ${call.output_tokens} output`,
    `attempt ${call.attempt_count} on ${call.engine || "no engine"}`,
  ].join("\n");
}

/** One row per call, from top to bottom. The gaps between rows are the program's own tool time. */
export function drawTimeline(container, calls) {
  const getEndS = (call) => PHASES.reduce((end, phase) => end + phase.getSeconds(call), call.admitted_s);
  const startS = calls[0]?.admitted_s ?? 0;
  const spanS = 1.04 * Math.max(0.1, ...calls.map((call) => getEndS(call) - startS));
  const locate = (timeS) => (timeS - startS) / spanS;
  const rowCount = Math.max(12, calls.length);
  const plot = new Plot(container, Math.max(250, 1.5 * rowCount), [0, rowCount], null);
  for (const tick of chooseTicks(spanS, 8).filter((tick) => tick < 0.98 * spanS)) {
    const x = plot.scaleX(tick / spanS);
    plot.svg.append(createShape("line", { x1: x, x2: x, y1: MARGIN.top, y2: plot.scaleY(0) }));
    plot.addLabel(tick / spanS, `${formatCompact(startS + tick)} s`);
  }
  calls.forEach((call, index) => {
    const row = [rowCount - index - 0.9, rowCount - index];
    let timeS = call.admitted_s;
    for (const { color, getSeconds } of PHASES) {
      plot.addBar([locate(timeS), locate(timeS + getSeconds(call))], row, color, describeCall(call));
      timeS += getSeconds(call);
    }
    if (call.was_promoted) {
      const center = { cx: plot.scaleX(locate(timeS)) + 6, cy: plot.scaleY(row[0] + 0.45) };
      plot.svg.append(createShape("circle", { ...center, r: 3.5, class: "purple" }));
    }
  });
  const totals = PHASES.map(({ label, color, getSeconds }) => {
    const totalS = calls.reduce((sum, call) => sum + getSeconds(call), 0);
    return { label: `${label}: ${formatSeconds(totalS)}`, color };
  });
  const promotedCount = calls.filter((call) => call.was_promoted).length;
  totals.push({ label: `promoted: ${promotedCount}`, color: "purple" });
  container.replaceChildren(plot.svg, createLegend(totals));
}
