// @ts-check
// Opens a session, polls for snapshots and draws them.

import { findElement, updateChildren } from "./dom.js";
import { formatBytes, formatSeconds, formatTimestamp } from "./format.js";
import { renderLogLinks, renderNodeSites, renderOverviewSummary, renderUnhealthyLogs } from "./overview.js";
import { renderEpoch, renderFinding, renderSites, renderSummary, renderUnknownSummary } from "./panels.js";
import { drawPlot, roundBytesStep, roundSecondsStep } from "./plot.js";

/**
 * @typedef {{time: number, epoch: number, term: number, records_per_second?: number, latency_seconds: Record<string, number>|null,
 *   lag_seconds: Record<string, number>, held_bytes: Record<string, number>}} Sample
 * @typedef {{status: import("./panels.js").Status, valid_ms: number, error?: string, colors?: Record<string, number>,
 *   history?: import("./panels.js").HistoryEntry[]|null, samples?: Sample[], has_overview?: boolean}} Snapshot
 */

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const TAB_REPLY_TIMEOUT_MS = 300;
const MAX_SAMPLES = 600;
const COLOR_COUNT = 10;
/** The log that the address selects, or "" for the first page. */
const LOG_NAME = new URLSearchParams(location.search).get("log") ?? "";

class UnauthorizedError extends Error {}

/** @type {{snapshot?: Snapshot, samples: Sample[], requestedAt: number, problem: string}} */
const state = { samples: [], requestedAt: 0, problem: "" };

/** @type {(name: string) => string} */
function getColorClass(name) {
  const index = state.snapshot?.colors?.[name] ?? 0;
  return `color-${index % COLOR_COUNT}${Math.floor(index / COLOR_COUNT) % 2 ? " dashed" : ""}`;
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
    history.replaceState(null, "", `/${location.search}`);
    sessionStorage.setItem("session", (await callServer("POST", "/api/session", token)).session);
  }
  if (!sessionStorage.getItem("session")) {
    tabs.postMessage(null);
    await new Promise((resolve) => setTimeout(resolve, TAB_REPLY_TIMEOUT_MS));
  }
  return sessionStorage.getItem("session");
}

/** A link that opens a new tab has no token, so that tab asks the others. The channel reaches only this origin, with its port. */
const tabs = new BroadcastChannel("session");
tabs.addEventListener("message", ({ data }) => {
  const session = sessionStorage.getItem("session");
  if (!data && session && !state.problem) tabs.postMessage(session);
  else if (data && !session) sessionStorage.setItem("session", data);
});

/** @type {(message: string) => void} */
function showProblem(message) {
  updateChildren("#problem", [document.createTextNode(message)]);
  findElement("#problem").hidden = !message;
}

/** @type {(status: import("./panels.js").Status, overview: import("./overview.js").Overview, isCurrent: boolean) => void} */
function drawOverview(status, overview, isCurrent) {
  const filter = /** @type {HTMLInputElement} */ (findElement("#filter")).value.trim();
  updateChildren("#summary", isCurrent ? renderOverviewSummary(status, overview) : renderUnknownSummary());
  updateChildren("#unhealthy", isCurrent ? renderUnhealthyLogs(overview) : []);
  updateChildren("#findings", isCurrent ? overview.findings.map(renderFinding) : []);
  updateChildren("#sites", isCurrent ? renderNodeSites(status, overview) : []);
  updateChildren("#links", isCurrent ? renderLogLinks(overview, filter) : []);
}

/** Without current data, only the plots and the epochs stay, which carry their times. */
function drawPage() {
  const { snapshot, samples, problem } = state;
  // Date.now(), unlike performance.now(), advances while the machine is suspended.
  const isCurrent = !problem && state.requestedAt <= Date.now() && Date.now() < state.requestedAt + (snapshot?.valid_ms ?? 0);
  if (!snapshot) return showProblem(problem);
  const { status, history: entries } = snapshot;
  const cause = problem || (snapshot.error ? `Cause: ${snapshot.error}.` : "No newer status has arrived.");
  showProblem(isCurrent ? "" : `The cluster's state is unknown since ${formatTimestamp(status.time)}. ${cause}`);
  findElement("main").hidden = false;
  findElement("main").classList.toggle("stale", !isCurrent);
  updateChildren("#cluster", [document.createTextNode(status.cluster)]);
  findElement("#updated").textContent = `updated ${formatTimestamp(status.time)}`;
  findElement("main").classList.toggle("all-logs", status.overview != null);
  findElement("#all-logs").hidden = !snapshot.has_overview;
  updateChildren("#log", [document.createTextNode(snapshot.has_overview || status.log_id ? status.log : "")]);
  if (status.overview) return drawOverview(status, status.overview, isCurrent);
  updateChildren("#summary", isCurrent ? renderSummary(status, samples[samples.length - 1]) : renderUnknownSummary());
  updateChildren("#findings", isCurrent ? (status.findings ?? []).map(renderFinding) : []);
  updateChildren("#sites", isCurrent ? renderSites(status, getColorClass) : []);
  updateChildren("#epochs", (entries ?? []).map(renderEpoch).reverse());
  const isHistoryCurrent = isCurrent && status.witness_majority && (entries?.at(-1)?.epoch ?? 0) >= status.epoch;
  findElement("#epochs-note").textContent = isHistoryCurrent ? "newest first"
    : entries?.length ? "later epochs may be missing" : "no witness has sent the history";
  for (const plot of plots) drawPlot(plot, samples, isCurrent);
}

/** @returns {Promise<void>} */
async function fetchSnapshot() {
  const requestedAt = Date.now();
  try {
    const query = new URLSearchParams({ log: LOG_NAME, after: String(state.samples.at(-1)?.time ?? 0) });
    /** @type {Snapshot} */
    const snapshot = await callServer("GET", `/api/snapshot?${query}`, await openSession());
    if (!snapshot.status) {
      state.problem = `The log cannot be shown: ${snapshot.error}.`;
      return;
    }
    // A name that is used again belongs to another log, whose plots start empty.
    const earlier = snapshot.status.log_id === state.snapshot?.status.log_id ? state.samples : [];
    Object.assign(state, { snapshot, requestedAt, problem: "", samples: [...earlier, ...(snapshot.samples ?? [])].slice(-MAX_SAMPLES) });
  } catch (error) {
    state.problem = error instanceof UnauthorizedError
      ? "This link was already used. Open the newest link that “epochlog dashboard” printed."
      : "“epochlog dashboard” does not answer. If it has ended, run it again and open the link that it prints.";
  }
}

/** @returns {Promise<void>} */
async function pollSnapshots() {
  for (let expiry; ;) {
    await fetchSnapshot();
    drawPage();
    // The next request may hang for longer than this snapshot is valid.
    clearTimeout(expiry);
    expiry = setTimeout(drawPage, state.requestedAt + (state.snapshot?.valid_ms ?? 0) - Date.now() + 1);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

// A browser delays the timers of a hidden tab.
document.addEventListener("visibilitychange", drawPage);
findElement("#filter").addEventListener("input", drawPage);
pollSnapshots();
