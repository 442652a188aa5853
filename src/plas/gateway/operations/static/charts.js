// SVG charts. Every string reaches the page as a text node, never as markup.

const MARGIN = { left: 44, right: 8, top: 8, bottom: 20 };
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const getElement = (id) => document.getElementById(id);
export const formatCount = (value) => Math.round(value).toLocaleString("en");
export const formatDuration = (seconds) =>
  (seconds < 100 ? `${Math.round(seconds)} s` : `${Math.round(seconds / 60)} min`);
export const formatCompact = (value) => COMPACT.format(value);
export const formatPercent = (share) => `${Math.round(100 * share)}%`;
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

/** The y axis reaches at least `minRange`. */
export function drawTimeSeries(container, samples, nowS, series, minRange = 4, formatTick = formatCompact) {
  const values = samples.flatMap((sample) => series.map(({ key }) => sample[key]));
  const plot = new Plot(container, 160, chooseTicks(Math.max(minRange, ...values)), formatTick);
  const spanS = Math.max(30, nowS - (samples[0]?.time_unix_s ?? nowS));
  for (const { key, color } of series) {
    const points = samples.map((sample) =>
      `${plot.scaleX(1 - (nowS - sample.time_unix_s) / spanS)},${plot.scaleY(sample[key])}`);
    plot.svg.append(createShape("polyline", { points: points.join(" "), class: color }));
  }
  plot.addLabel(0, `${formatDuration(spanS)} ago`, "start");
  plot.addLabel(1, "now", "end");
  container.replaceChildren(plot.svg, createLegend(series));
}

export function drawSlowdowns(container, buckets) {
  const series = [{ label: "p50", color: "teal" }, { label: "p99", color: "purple" }];
  const ticks = chooseTicks(1.15 * Math.max(2, ...buckets.map((bucket) => bucket.p99 ?? 0)));
  const plot = new Plot(container, 230, ticks, (tick) => `${formatCompact(tick)}×`);
  buckets.forEach((bucket, index) => {
    const locate = (offset) => (index + offset) / buckets.length;
    plot.addLabel(locate(0.5), bucket.calls);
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
