// @ts-check
// Opens a session, polls for snapshots and draws them.

import { findElement, updateChildren } from "./dom.js";
import { formatBytes, formatClock, formatSeconds } from "./format.js";
import { renderEpoch, renderFinding, renderSites, renderSummary } from "./panels.js";
import { drawPlot, roundBytesStep, roundSecondsStep } from "./plot.js";

/**
 * @typedef {{time: number, epoch: number, term: number, records_per_second?: number, latency_seconds: Record<string, number>|null,
 *   lag_seconds: Record<string, number>, held_bytes: Record<string, number>}} Sample
 * @typedef {{status: import("./panels.js").Status, error?: string, history: import("./panels.js").HistoryEntry[]|null, samples: Sample[]}} Snapshot
 */

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const MAX_SAMPLES = 600;
const COLOR_COUNT = 10;

class UnauthorizedError extends Error {}

/** @type {Map<string, number>} */
const colorIndexes = new Map();

/** @type {(name: string) => string} */
function getColorClass(name) {
  if (!colorIndexes.has(name)) colorIndexes.set(name, colorIndexes.size % COLOR_COUNT);
  return `color-${colorIndexes.get(name)}`;
}

/** @type {import("./plot.js").Plot[]} */
const plots = [
  { selector: "#latency", getValues: (sample) => sample.latency_seconds, formatValue: formatSeconds, roundStep: roundSecondsStep,
    getColorClass: (name) => (name === "p99" ? "color-0" : "color-1") },
  { selector: "#lag", getValues: (sample) => sample.lag_seconds, formatValue: formatSeconds, roundStep: roundSecondsStep, getColorClass },
  { selector: "#held", getValues: (sample) => sample.held_bytes, formatValue: formatBytes, roundStep: roundBytesStep, getColorClass },
];

/** @type {(method: string, path: string, credential: string|null) => Promise<any>} */
async function callServer(method, path, credential) {
  const response = await fetch(path, { method, headers: { Authorization: `Bearer ${credential}` }, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.status === 401) throw new UnauthorizedError();
  return response.json();
}

/**
 * Exchanges the link's token, if it has one, for a session that lasts as long as the tab.
 * @returns {Promise<string|null>}
 */
async function openSession() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    history.replaceState(null, "", "/");
    sessionStorage.setItem("session", (await callServer("POST", "/api/session", token)).session);
  }
  return sessionStorage.getItem("session");
}

/** @type {(message: string) => void} */
function showProblem(message) {
  findElement("#problem").textContent = message;
  findElement("#problem").hidden = !message;
  findElement("main").classList.toggle("stale", Boolean(message));
}

/** @type {(snapshot: Snapshot, samples: Sample[]) => void} */
function drawPage({ status, error, history: entries }, samples) {
  findElement("main").hidden = false;
  showProblem(error ? `The figures below are out of date: ${error}` : "");
  findElement("#cluster").textContent = status.cluster;
  findElement("#updated").textContent = `updated ${formatClock(status.time)}`;
  updateChildren("#summary", renderSummary(status, samples[samples.length - 1]));
  updateChildren("#findings", (status.findings ?? []).map(renderFinding));
  updateChildren("#sites", renderSites(status, getColorClass));
  updateChildren("#epochs", (entries ?? []).map(renderEpoch).reverse());
  for (const plot of plots) drawPlot(plot, samples);
}

/** @returns {Promise<void>} */
async function pollSnapshots() {
  /** @type {Sample[]} */
  let samples = [];
  for (;;) {
    try {
      /** @type {Snapshot} */
      const snapshot = await callServer("GET", `/api/snapshot?after=${samples.at(-1)?.time ?? 0}`, await openSession());
      samples = [...samples, ...snapshot.samples].slice(-MAX_SAMPLES);
      drawPage(snapshot, samples);
    } catch (error) {
      showProblem(error instanceof UnauthorizedError
        ? "This link was already used. Open the newest link that “epochlog dashboard” printed."
        : `No data from “epochlog dashboard”: ${error}`);
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

pollSnapshots();
