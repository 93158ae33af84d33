// @ts-check
// The page of all logs.

import { createElement } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";
import { createTile, renderWitness, renderWitnessTile } from "./panels.js";

/**
 * @typedef {import("./format.js").OptionalNumber} OptionalNumber
 * @typedef {import("./panels.js").Status} Status
 * @typedef {{name: string, severity: string, writable: boolean, primary: string, codes?: string[]}} LogHealth
 * @typedef {{name: string, site: string, reachable: boolean, retiring: boolean, joining?: boolean, replica_count: number,
 *   primary_count: number, unreadable_count: number, held_bytes: number, free_bytes: OptionalNumber}} NodeSummary
 * @typedef {{log_count: number, writable_count: number, critical_count: number, warning_count: number, write_bytes_per_second: number,
 *   may_lack_logs?: boolean, nodes: NodeSummary[], logs: LogHealth[], findings: import("./panels.js").Finding[]}} Overview
 */

const MAX_UNHEALTHY_ROWS = 10;
const MAX_LINKS = 300;

/** @type {(status: Status, overview: Overview) => HTMLElement[]} */
export function renderOverviewSummary(status, overview) {
  const areAllWritable = overview.writable_count === overview.log_count;
  const total = `${overview.may_lack_logs ? "at least " : ""}${formatCount(overview.log_count)}`;
  return [
    createTile("Logs that accept writes", `${formatCount(overview.writable_count)} of ${total}`,
      `${formatBytes(overview.write_bytes_per_second)}/s`, areAllWritable ? (overview.may_lack_logs ? "warning" : "ok") : "critical"),
    createTile("Critical logs", formatCount(overview.critical_count), "need action now", overview.critical_count ? "critical" : ""),
    createTile("Logs with warnings", formatCount(overview.warning_count), "need attention", overview.warning_count ? "warning" : ""),
    renderWitnessTile(status),
  ];
}

/** @type {(log: LogHealth) => HTMLElement} */
function renderLink(log) {
  const link = createElement("a", `log ${log.severity}`, log.name);
  link.setAttribute("href", `/?${new URLSearchParams({ log: log.name })}`);
  link.dataset.key = log.name; // An update keeps no attribute, so a link never serves another log.
  return link;
}

/** @type {(tag: string, cells: (Node|string)[]) => HTMLElement} */
const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));

/** @type {(overview: Overview) => HTMLElement[]} */
export function renderUnhealthyLogs(overview) {
  const count = overview.critical_count + overview.warning_count;
  if (!count) return [];
  const rows = overview.logs.slice(0, Math.min(count, MAX_UNHEALTHY_ROWS)).map((log) => createRow("td", [
    renderLink(log), createElement("span", log.severity, log.severity), log.writable ? "accepted" : "not accepted", log.primary,
    (log.codes ?? []).join(", ").replaceAll("_", " "),
  ]));
  return [createElement("article", "card logs",
    createElement("div", "heading", createElement("h2", "", "Unhealthy logs"),
      createElement("span", "muted", count > rows.length ? `the worst ${rows.length} of ${formatCount(count)}` : "worst first")),
    createElement("table", "", createRow("th", ["Log", "Health", "Writes", "Primary", "Findings"]), ...rows))];
}

/** @type {(overview: Overview, filter: string) => HTMLElement[]} */
export function renderLogLinks(overview, filter) {
  const logs = overview.logs.filter((log) => log.name.includes(filter));
  const remainder = logs.length > MAX_LINKS ? [createElement("span", "muted", `and ${formatCount(logs.length - MAX_LINKS)} more`)] : [];
  return [...logs.slice(0, MAX_LINKS).map(renderLink), ...remainder];
}

/** @type {(node: NodeSummary) => HTMLElement} */
function renderNode(node) {
  const notes = [node.reachable ? "" : node.joining ? "not joined yet" : "unreachable", node.retiring ? "retiring" : "",
    node.reachable && node.unreadable_count ? `${node.unreadable_count} unreadable` : ""].filter(Boolean);
  const name = createElement("span", notes.length ? (node.reachable || node.joining ? "warning" : "critical") : "", [node.name, ...notes].join(" · "));
  return createRow("td",
    [name, formatCount(node.primary_count), formatCount(node.replica_count), formatBytes(node.held_bytes), formatBytes(node.free_bytes)]);
}

/** @type {(status: Status, overview: Overview) => HTMLElement[]} */
export function renderNodeSites(status, overview) {
  return [...new Set([...overview.nodes, ...status.witnesses].map((process) => process.site))].map((site) => {
    const rows = overview.nodes.filter((node) => node.site === site).map(renderNode);
    return createElement("article", "card site totals", createElement("div", "heading", createElement("h2", "", site)),
      ...(rows.length ? [createElement("table", "", createRow("th", ["Node", "Primaries", "Replicas", "Held", "Free"]), ...rows)] : []),
      createElement("div", "witnesses", ...status.witnesses.filter((witness) => witness.site === site).map(renderWitness)));
  });
}
