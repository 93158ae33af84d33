// @ts-check
// Line plots of the samples, in SVG.

import { createElement, createShape, findElement } from "./dom.js";
import { formatClock, formatClockWithZone } from "./format.js";

/**
 * @typedef {import("./main.js").Sample} Sample
 * @typedef {object} Plot
 * @property {string} selector The figure to draw in.
 * @property {(sample: Sample) => Record<string, number>|null} getValues
 * @property {(value: number|undefined) => string} formatValue
 * @property {(minimum: number) => number} roundStep Rounds the distance between grid lines up.
 * @property {(name: string) => string} getColorClass
 * @typedef {{left: number, right: number, top: number, bottom: number, start: number, end: number, maximum: number}} Frame
 */

const MIN_SPAN_MS = 60_000;
const GRID_STEP_COUNT = 4;
const MIN_MIDDLE_LABEL_WIDTH = 280;
/** Samples further apart than this are not joined by a line. */
const MAX_GAP_MS = 5000;

/** @type {(frame: Frame, time: number) => number} */
const scaleTime = (frame, time) => frame.left + ((time - frame.start) / (frame.end - frame.start)) * (frame.right - frame.left);

/** @type {(frame: Frame, value: number) => number} */
const scaleValue = (frame, value) => frame.bottom - (value / frame.maximum) * (frame.bottom - frame.top);

/** @type {(plot: Plot, sample: Sample) => Map<string, number>} */
const getValueMap = (plot, sample) => new Map(Object.entries(plot.getValues(sample) ?? {}));

/** @type {(minimum: number) => number} */
export function roundSecondsStep(minimum) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(minimum, 1e-4)));
  return magnitude * ([1, 1.5, 2, 2.5, 5].find((factor) => factor * magnitude >= minimum) ?? 10);
}

/** @type {(minimum: number) => number} */
export const roundBytesStep = (minimum) => 2 ** Math.ceil(Math.log2(Math.max(minimum, 1024)));

/**
 * Draws the plot. Its legend shows the sample under the pointer, or else the newest while that is current.
 * @param {Plot} plot
 * @param {Sample[]} samples At least one.
 * @param {boolean} isCurrent
 * @returns {void}
 */
export function drawPlot(plot, samples, isCurrent) {
  const container = findElement(`${plot.selector} .plot`);
  const values = samples.map((sample) => getValueMap(plot, sample));
  const names = [...new Set(values.flatMap((entry) => [...entry.keys()]))].sort();
  const end = samples[samples.length - 1].time;
  const highest = Math.max(...values.map((entry) => Math.max(0, ...entry.values())));
  /** @type {Frame} */
  const frame = {
    left: 58, right: container.clientWidth - 8, top: 20, bottom: container.clientHeight - 22,
    start: Math.min(samples[0].time, end - MIN_SPAN_MS), end,
    maximum: plot.roundStep(highest / GRID_STEP_COUNT) * GRID_STEP_COUNT,
  };
  const lines = names.map((name) => drawLine(frame, samples, values.map((entry) => entry.get(name)), plot.getColorClass(name)));
  const cursor = createShape("line", { class: "cursor", y1: frame.top, y2: frame.bottom });
  container.replaceChildren(createShape("svg", { role: "img", "aria-label": findElement(`${plot.selector} h2`).textContent ?? "" },
    ...drawAxes(plot, frame), ...drawEpochMarkers(frame, samples), ...lines, cursor));

  const showSelection = () => {
    const pointerX = container.dataset.pointerX;
    const found = samples.findIndex((sample) => scaleTime(frame, sample.time) >= Number(pointerX ?? Infinity));
    const index = found < 0 ? samples.length - 1 : found;
    cursor.setAttribute("transform", `translate(${scaleTime(frame, samples[index].time)})`);
    cursor.setAttribute("visibility", pointerX ? "visible" : "hidden");
    drawLegend(plot, pointerX || isCurrent ? values[index] : new Map());
  };
  container.onpointermove = (event) => {
    container.dataset.pointerX = String(event.clientX - container.getBoundingClientRect().left);
    showSelection();
  };
  container.onpointerleave = () => {
    delete container.dataset.pointerX;
    showSelection();
  };
  showSelection();
}

/** @type {(plot: Plot, frame: Frame) => SVGElement[]} */
function drawAxes(plot, frame) {
  const shapes = [];
  for (let step = 0; step <= GRID_STEP_COUNT; step++) {
    const value = (frame.maximum * step) / GRID_STEP_COUNT;
    const y = Math.round(scaleValue(frame, value)) + 0.5;
    shapes.push(createShape("line", { class: "grid", x1: frame.left, x2: frame.right, y1: y, y2: y }));
    shapes.push(createShape("text", { x: frame.left - 8, y: y + 4, "text-anchor": "end" }, step ? plot.formatValue(value) : "0"));
  }
  ["start", "middle", "end"].forEach((anchor, index) => {
    const time = frame.start + ((frame.end - frame.start) * index) / 2;
    if (anchor === "middle" && frame.right - frame.left < MIN_MIDDLE_LABEL_WIDTH) return;
    const label = anchor === "end" ? formatClockWithZone(time) : formatClock(time);
    shapes.push(createShape("text", { x: scaleTime(frame, time), y: frame.bottom + 17, "text-anchor": anchor }, label));
  });
  return shapes;
}

/** @type {(frame: Frame, samples: Sample[]) => SVGElement[]} */
function drawEpochMarkers(frame, samples) {
  const shapes = [];
  let lastLabelX = -Infinity;
  for (let index = 1; index < samples.length; index++) {
    const [previous, sample] = [samples[index - 1], samples[index]];
    if (sample.epoch === previous.epoch) continue;
    const x = Math.round(scaleTime(frame, sample.time)) + 0.5;
    const isNewTerm = sample.term !== previous.term;
    const className = isNewTerm ? "marker new-term" : "marker";
    shapes.push(createShape("line", { class: className, x1: x, x2: x, y1: frame.top - 4, y2: frame.bottom }));
    if (x - lastLabelX < 22) continue;
    shapes.push(createShape("text", { class: className, x, y: frame.top - 9, "text-anchor": "middle" }, String(isNewTerm ? sample.term : sample.epoch)));
    lastLabelX = x;
  }
  return shapes;
}

/** @type {(frame: Frame, samples: Sample[], values: (number|undefined)[], colorClass: string) => SVGElement} */
function drawLine(frame, samples, values, colorClass) {
  const commands = values.map((value, index) => {
    if (value === undefined) return "";
    const point = `${scaleTime(frame, samples[index].time).toFixed(1)} ${scaleValue(frame, value).toFixed(1)}`;
    const isJoined = values[index - 1] !== undefined && samples[index].time - samples[index - 1].time <= MAX_GAP_MS;
    return isJoined ? `L${point}` : `M${point}h0`;
  });
  return createShape("path", { class: `series ${colorClass}`, d: commands.join("") });
}

/** @type {(plot: Plot, values: Map<string, number>) => void} */
function drawLegend(plot, values) {
  const entries = [...values.keys()].sort().map((name) => createElement("span", "",
    createElement("i", `swatch ${plot.getColorClass(name)}`), createElement("span", "name", name), createElement("b", "", plot.formatValue(values.get(name)))));
  findElement(`${plot.selector} .legend`).replaceChildren(...(entries.length ? entries : [createElement("span", "", "no data")]));
}
