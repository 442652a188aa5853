// SVG charts. Every string reaches the page as a text node, never as markup.

const MARGIN = { left: 44, right: 8, top: 8, bottom: 20 };
const MAX_SAMPLE_GAP_S = 10;
const PARTIAL = { label: "partial", color: "unknown" };
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const getElement = (id) => document.getElementById(id);
export const UNKNOWN = "unknown";
export const formatCount = (value) => (value === null ? UNKNOWN : Math.round(value).toLocaleString("en"));
/** A count that can lack a part is a lower bound. */
export const markCount = (value, isPartial) => (isPartial && value !== null ? "≥ " : "") + formatCount(value);
/** A ratio or a percentile of partial data can be too low or too high. */
export const markRatio = (text, isPartial) => (isPartial && /\d/.test(text) ? `≈ ${text}` : text);
export const formatDuration = (seconds) =>
  (seconds < 100 ? `${Math.round(seconds)} s` : `${Math.round(seconds / 60)} min`);
export const formatCompact = (value) => COMPACT.format(value);
export const formatPercent = (share) => (share === null ? "–" : `${Math.round(100 * share)}%`);
export const formatSeconds = (seconds) => `${seconds.toFixed(seconds < 10 ? 2 : 1)} s`;

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createShape(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

export function createLegend(series) {
  const items = series.map(({ label, color }) =>
    createElement("span", {}, createElement("i", { class: color }), label));
  return createElement("div", { class: "legend" }, ...items);
}

/** Returns the ticks from 0 to the first round number that is at least `maximum`. */
export function chooseTicks(maximum, intervalCount = 4) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / intervalCount));
  const step = magnitude * [1, 2, 2.5, 5, 10].find((factor) => intervalCount * factor * magnitude >= maximum);
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

/** A plot area. Shapes are placed in shares of its width (x) and in data units (y). */
export class Plot {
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

/** Returns the runs of consecutive samples for which `isIncluded` holds. */
function splitIntoRuns(samples, isIncluded) {
  const runs = [];
  samples.forEach((sample, index) => {
    if (!isIncluded(sample)) return;
    const previous = runs.at(-1)?.at(-1);
    const isAdjacent = previous === samples[index - 1] && sample.time_unix_s - previous?.time_unix_s < MAX_SAMPLE_GAP_S;
    if (isAdjacent) runs.at(-1).push(sample);
    else runs.push([sample]);
  });
  return runs;
}

/** The y axis reaches at least `minRange`. An unknown value leaves a gap, and samples with `partialKey` are shaded. */
export function drawTimeSeries(container, samples, nowS, series, partialKey, minRange = 4, formatTick = formatCompact) {
  const ticks = chooseTicks(Math.max(minRange, ...samples.flatMap((sample) => series.map(({ key }) => sample[key]))));
  const plot = new Plot(container, 160, ticks, formatTick);
  const spanS = Math.max(30, nowS - (samples[0]?.time_unix_s ?? nowS));
  const locate = (timeS) => Math.min(1, Math.max(0, 1 - (nowS - timeS) / spanS));
  const hasStarted = (sample) => sample !== samples[0] || sample[series[0].key] !== null; // A first sample has no rates.
  const partialRuns = splitIntoRuns(samples, (sample) => sample[partialKey] && hasStarted(sample));
  for (const run of partialRuns) {
    const range = [locate(run[0].time_unix_s - 1.5), locate(run.at(-1).time_unix_s + 1.5)];
    plot.addBar(range, [0, ticks.at(-1)], PARTIAL.color, PARTIAL.label);
  }
  for (const { key, color } of series) {
    for (const run of splitIntoRuns(samples, (sample) => sample[key] !== null)) {
      const points = run.map((sample) => `${plot.scaleX(locate(sample.time_unix_s))},${plot.scaleY(sample[key])}`);
      plot.svg.append(createShape("polyline", { points: [points[0], ...points].join(" "), class: color }));
    }
  }
  plot.addLabel(0, `${formatDuration(spanS)} ago`, "start");
  plot.addLabel(1, "now", "end");
  container.replaceChildren(plot.svg, createLegend(partialRuns.length ? [...series, PARTIAL] : series));
}

/** The y axis is logarithmic. A percentile among the programs that were never admitted is infinite. */
export function drawSlowdowns(container, groups) {
  const series = [{ label: "p50", color: "teal" }, { label: "p99", color: "purple" }];
  const values = groups.flatMap((group) => [group.p50, group.p99]).filter(Number.isFinite);
  const decadeCount = Math.ceil(Math.log10(1.3 * Math.max(2, ...values)));
  const hasRejected = groups.some((group) => group.p99 === "rejected");
  const ticks = Array.from({ length: decadeCount + 1 }, (_, index) => index);
  if (hasRejected) ticks.push(1.4 * decadeCount);
  const plot = new Plot(container, 210, ticks, (tick) => (tick > decadeCount ? "∞" : `${formatCompact(10 ** tick)}×`));
  groups.forEach((group, index) => {
    const locate = (offset) => (index + offset) / groups.length;
    plot.addLabel(locate(0.5), group.calls);
    series.forEach(({ label, color }, seriesIndex) => {
      const value = group[label], left = 0.08 + 0.43 * seriesIndex;
      if (value === null) return;
      const isRejected = value === "rejected";
      const height = isRejected ? ticks.at(-1) : Math.max(Math.log10(value), 0.01 * decadeCount);
      const text = isRejected ? "∞" : (value < 10 ? value.toFixed(1) : formatCompact(Math.round(value)));
      const title = `${label} of ${group.program_count} admitted programs and the rejected ones: ${text}`;
      plot.addBar([locate(left), locate(left + 0.41)], [0, height], isRejected ? "red" : color, title);
      if (!isRejected) plot.addLabel(locate(left + 0.205), text, "middle", plot.scaleY(height) - 3);
    });
  });
  const legend = createLegend(hasRejected ? [...series, { label: "rejected", color: "red" }] : series);
  container.replaceChildren(plot.svg, legend);
}
