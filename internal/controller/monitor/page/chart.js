// A time-series chart in SVG, with a vertical line for each event.
import { createElement, createShape, createSwatch, formatNumber, formatTime, updateChildren } from "./elements.js";

const margin = { left: 44, right: 6, top: 8, bottom: 20 };
const gridLineCount = 4;
const minTimeLabelSpacing = 90;
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

// Returns the smallest round step with which gridLineCount steps reach maximum.
function chooseGridStep(maximum) {
  const step = Math.max(maximum, gridLineCount) / gridLineCount;
  const magnitude = 10 ** Math.floor(Math.log10(step));
  return magnitude * [1, 1.5, 2, 2.5, 3, 4, 5, 7.5, 10].find((factor) => factor * magnitude >= step);
}

// Returns path data that is interrupted wherever a point is null.
function formatPath(points) {
  return points.map((point, index) => (point ? `${points[index - 1] ? "L" : "M"}${point}h0` : "")).join("");
}

// Returns path data for the area between two lists of points, as one polygon for each run without null.
function formatArea(tops, bottoms) {
  let path = "";
  for (let start = 0, end = 0; end <= tops.length; end++) {
    if (tops[end]) continue;
    path += formatPath([...tops.slice(start, end), ...bottoms.slice(start, end).reverse()]);
    start = end + 1;
  }
  return path;
}

// Draws series ({name, color, getValue}) into card. getValue returns null for a sample without a value.
// An unknown sample has no value in any series, so nothing is drawn across a gap.
// The legend shows the sample that the pointer, a touch or the arrow keys select, or else the last one.
export function drawChart(card, { samples, events, start, end }, series, { stacked = false, filled = stacked } = {}) {
  const svg = card.querySelector("svg");
  const { width, height } = svg.getBoundingClientRect();
  const baseline = samples.map(() => 0);
  const tops = [];
  for (const { getValue } of series) {
    tops.push(samples.map((sample, index) => (sample.unknown ? null : stacked ? (tops.at(-1) ?? baseline)[index] + getValue(sample) : getValue(sample))));
  }
  const step = chooseGridStep(Math.max(0, ...tops.flat()));
  const getX = (time) => margin.left + ((time - start) / (end - start)) * (width - margin.left - margin.right);
  const getY = (value) => height - margin.bottom - (value / (step * gridLineCount)) * (height - margin.top - margin.bottom);
  const getPoints = (values) => values.map((value, index) => (value === null ? null : `${getX(samples[index].time_ms)},${getY(value)}`));
  const createVerticalLine = (className, time, ...children) =>
    createShape("line", { class: className, x1: getX(time), x2: getX(time), y1: margin.top, y2: getY(0) }, ...children);

  const shapes = [];
  for (let line = 0; line <= gridLineCount; line++) {
    const y = getY(line * step);
    const time = start + ((end - start) * line) / gridLineCount;
    const anchor = line === 0 ? "start" : line === gridLineCount ? "end" : "middle";
    shapes.push(
      createShape("line", { class: "grid", x1: margin.left, x2: width - margin.right, y1: y, y2: y }),
      createShape("text", { x: margin.left - 8, y: y + 4, "text-anchor": "end" }, compactFormat.format(line * step)),
    );
    if (line % 2 === 0 || width >= gridLineCount * minTimeLabelSpacing + margin.left) {
      shapes.push(createShape("text", { class: "time", x: getX(time), y: height - 3, "text-anchor": anchor }, formatTime(time)));
    }
  }
  series.forEach(({ color }, index) => {
    const points = getPoints(tops[index]);
    if (filled) {
      const bottom = getPoints((stacked && tops[index - 1]) || baseline);
      shapes.push(createShape("path", { d: formatArea(points, bottom), fill: color, "fill-opacity": stacked ? 0.7 : 0.12 }));
    }
    if (!stacked) shapes.push(createShape("path", { class: "line", d: formatPath(points), stroke: color }));
  });
  for (const event of events) {
    shapes.push(createVerticalLine(`event ${event.kind}`, event.time_ms, createShape("title", {}, event.text)));
  }
  const cursor = createShape("g", {});
  svg.replaceChildren(...shapes, cursor);

  const updateLegend = () => {
    const hovered = svg.pointerX === undefined ? undefined : samples.find((sample) => getX(sample.time_ms) >= svg.pointerX);
    const shown = hovered ?? samples.at(-1);
    cursor.replaceChildren(...(hovered ? [createVerticalLine("cursor", hovered.time_ms)] : []));
    const values = series.map(({ name, color, getValue }) => {
      const value = shown && !shown.unknown ? getValue(shown) : null;
      return createElement("span", "", createSwatch(color), `${name} `, createElement("b", "", value === null ? "–" : formatNumber(value)));
    });
    updateChildren(card.querySelector(".legend"), [...values, createElement("span", "", shown ? `at ${formatTime(shown.time_ms)}` : "")]);
  };
  const selectX = (x) => {
    svg.pointerX = x;
    updateLegend();
  };
  svg.onpointerdown = svg.onpointermove = (event) => selectX(event.clientX - svg.getBoundingClientRect().left);
  // A finger leaves as soon as it is lifted, so its selection stays until the chart loses the focus.
  svg.onpointerleave = (event) => event.pointerType === "mouse" && selectX(undefined);
  svg.onblur = () => selectX(undefined);
  svg.onkeydown = (event) => {
    const direction = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
    if (!direction || samples.length === 0) return;
    const index = svg.pointerX === undefined ? -1 : samples.findIndex((sample) => getX(sample.time_ms) >= svg.pointerX);
    const next = (index < 0 ? samples.length - 1 : index) + direction;
    selectX(getX(samples[Math.min(Math.max(next, 0), samples.length - 1)].time_ms));
  };
  updateLegend();
}
