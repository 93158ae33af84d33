// @ts-check
// The parts of the page that show the current status and the history.

import { createElement } from "./dom.js";
import { UNKNOWN, formatBytes, formatCount, formatSeconds, formatTimestamp } from "./format.js";

/**
 * @typedef {import("./main.js").Sample} Sample
 * @typedef {import("./format.js").OptionalNumber} OptionalNumber
 * @typedef {{name: string, site: string, address: string, reachable: boolean, detail?: string}} Process
 * @typedef {Process & {role: string, retiring: boolean, connected: boolean, lag_seconds: OptionalNumber, held_bytes: OptionalNumber,
 *   free_bytes: OptionalNumber, hold_seconds_left: OptionalNumber, throttle?: string, catch_up_seconds: OptionalNumber,
 *   catch_up_sources?: string[], current: boolean, backfill?: Backfill}} Member
 * @typedef {{remaining_bytes: number, seconds_left: OptionalNumber, sources: string[], obstacle?: string}} Backfill
 * @typedef {Process & {epoch: OptionalNumber, leader: boolean, learner: boolean, voting: boolean}} Witness
 * @typedef {{end_offset: OptionalNumber, lag_seconds: OptionalNumber, held_bytes: OptionalNumber, missing?: object[],
 *   held_members?: string[]}} Archive
 * @typedef {{code: string, severity: string, message: string, command?: string}} Finding
 * @typedef {{cluster: string, time: string, epoch: number, term: number, primary: string, writable: boolean, reason: string,
 *   saved_offset: OptionalNumber, write_bytes_per_second: OptionalNumber, witness_majority: boolean,
 *   bottleneck: {seconds: number, cause: string}|null, members: Member[], witnesses: Witness[], findings: Finding[]|null,
 *   log: string, log_id: number, archive?: Archive, overview?: import("./overview.js").Overview}} Status
 * @typedef {{epoch: number, term: number, summary: string, change: {time?: string, actor?: string, reason?: string}}} HistoryEntry
 */

/** @type {(label: string, value: string, detail: string, severity?: string) => HTMLElement} */
export function createTile(label, value, detail, severity = "") {
  return createElement("div", `tile ${severity}`,
    createElement("span", "muted", label), createElement("strong", "", value), createElement("span", "muted", detail));
}

/**
 * Reports whether no later epoch can have moved the roles: a witness majority answered, or the primary confirmed its term.
 * @type {(status: Status) => boolean}
 */
const isConfirmed = (status) => status.witness_majority || status.saved_offset != null;

/**
 * A primary that does not answer this machine may well accept the writes of others.
 * @type {(status: Status) => HTMLElement}
 */
function renderWrites(status) {
  if (status.writable) return createTile("Writes", "Accepted", `primary ${status.primary}`, "ok");
  const hasAnswered = status.members.every((member) => member.name !== status.primary || member.reachable);
  if (!isConfirmed(status)) return createTile("Writes", "Unknown", "neither a primary nor a witness majority confirms the epoch", "critical");
  return createTile("Writes", hasAnswered ? "Not accepted" : "Unknown", status.reason, "critical");
}

/** @type {() => HTMLElement[]} */
export const renderUnknownSummary = () => [createTile("Writes", "Unknown", "no current data", "critical")];

/**
 * Names the bottleneck only if it accounts for the median. Just after a failover, that is mostly the wait for the new primary.
 * @type {(median: number|undefined, bottleneck: Status["bottleneck"]) => string}
 */
function describeMedianLatency(median, bottleneck) {
  const isExplained = bottleneck != null && median != null && median <= 3 * bottleneck.seconds;
  return `p50 ${formatSeconds(median)}${isExplained ? `, set by ${bottleneck.cause}` : ""}`;
}

/** @type {(status: Status) => HTMLElement} */
export function renderWitnessTile(status) {
  const voters = status.witnesses.filter((witness) => !witness.learner);
  const votingCount = voters.filter((witness) => witness.voting).length;
  const severity = votingCount < voters.length ? "warning" : "";
  return createTile("Witnesses voting", `${votingCount} of ${voters.length}`,
    status.witness_majority ? "majority present" : "no majority", status.witness_majority ? severity : "critical");
}

/** @type {(archive: Archive) => HTMLElement} */
function renderArchive(archive) {
  const detail = archive.lag_seconds == null ? "not reported by a primary"
    : `${formatSeconds(archive.lag_seconds)} behind, ${formatBytes(archive.held_bytes)} held`;
  return createTile("Archived to offset", formatCount(archive.end_offset), detail, archive.missing?.length ? "critical" : "");
}

/** @type {(status: Status, sample: Sample) => HTMLElement[]} */
export function renderSummary(status, sample) {
  return [
    renderWrites(status),
    createTile("Records per second", formatCount(sample.records_per_second),
      status.write_bytes_per_second == null ? UNKNOWN : `${formatBytes(status.write_bytes_per_second)}/s`),
    createTile("Commit latency, p99", formatSeconds(sample.latency_seconds?.p99),
      describeMedianLatency(sample.latency_seconds?.p50, status.bottleneck)),
    createTile("Saved offset", formatCount(status.saved_offset), status.saved_offset == null ? "not confirmed" : "confirmed by the primary"),
    createTile("Epoch", `${status.witness_majority ? "" : "≥ "}${status.epoch}`, isConfirmed(status) ? `term ${status.term}` : "term not confirmed"),
    ...(status.archive ? [renderArchive(status.archive)] : []),
    renderWitnessTile(status),
  ];
}

/** @type {(finding: Finding) => HTMLElement} */
export function renderFinding(finding) {
  const command = finding.command ? [createElement("code", "", finding.command)] : [];
  const element = createElement("p", `finding ${finding.severity}`, createElement("span", "", finding.message), ...command);
  element.dataset.key = finding.command ?? finding.code; // A selected command never turns into another.
  return element;
}

/** @type {(status: Status, getColorClass: (name: string) => string) => HTMLElement[]} */
export function renderSites(status, getColorClass) {
  const sites = new Set([...status.members, ...status.witnesses].map((process) => process.site));
  return [...sites].map((site) => {
    const members = status.members.filter((member) => member.site === site);
    const witnesses = status.witnesses.filter((witness) => witness.site === site);
    const reachableCount = [...members, ...witnesses].filter((process) => process.reachable).length;
    const header = createElement("tr", "", ...["Node", "Role", "Lag", "Held", "Free"].map((title) => createElement("th", "", title)));
    const rows = members.flatMap((member) =>
      renderMember(member, getColorClass(member.name), isConfirmed(status), status.archive?.held_members?.includes(member.name) ?? false));
    return createElement("article", "card site",
      createElement("div", "heading", createElement("h2", "", site),
        createElement("span", "muted", `${reachableCount} of ${members.length + witnesses.length} reachable`)),
      ...(rows.length ? [createElement("table", "", header, ...rows)] : []),
      createElement("div", "witnesses", ...witnesses.map(renderWitness)));
  });
}

/** @type {(backfill: Backfill, isCurrent: boolean) => string} */
function describeBackfill(backfill, isCurrent) {
  const sources = backfill.sources.length ? ` from ${backfill.sources.join(", ")}` : "";
  const outlook = backfill.seconds_left == null ? backfill.obstacle : `complete in ${formatSeconds(backfill.seconds_left)}`;
  return [isCurrent ? "current" : "", `${formatBytes(backfill.remaining_bytes)} of history to copy${sources}`, outlook].filter(Boolean).join(" · ");
}

/** @type {(member: Member, colorClass: string, isRoleConfirmed: boolean, isHeldInArchive: boolean) => HTMLElement[]} */
function renderMember(member, colorClass, isRoleConfirmed, isHeldInArchive) {
  const isPrimary = member.role === "primary";
  const cells = [
    [createElement("i", `swatch ${colorClass}`), member.name],
    [createElement("span", `role ${isRoleConfirmed ? member.role : ""}`, (isRoleConfirmed ? "" : "was ") + member.role.replace("_", " "))],
    [isPrimary ? "" : formatSeconds(member.lag_seconds)],
    [isPrimary ? "" : isHeldInArchive && !member.held_bytes ? "in archive" : formatBytes(member.held_bytes)],
    [formatBytes(member.free_bytes)],
  ];
  const row = createElement("tr", "member", ...cells.map((children) => createElement("td", "", ...children)));
  row.title = member.address;
  const notes = [
    member.reachable ? "" : "unreachable",
    member.retiring ? "retiring" : "",
    member.detail ?? "",
    isHeldInArchive && member.held_bytes ? "the rest of its hold is in the archive" : "",
    member.throttle ? `held back for commits: ${member.throttle.replace("_", " ")}` : "",
    member.hold_seconds_left == null ? "" : `needs a resync in ${formatSeconds(member.hold_seconds_left)}`,
    member.catch_up_sources ? `fetches the log from ${member.catch_up_sources.join(", ")}` : "",
    (member.role === "joining" || member.catch_up_sources) && member.catch_up_seconds != null ? `catches up in ${formatSeconds(member.catch_up_seconds)}` : "",
    member.backfill ? describeBackfill(member.backfill, member.current) : "",
  ].filter(Boolean);
  if (!notes.length) return [row];
  const note = createElement("td", member.reachable ? "warning" : "critical", notes.join(" · "));
  note.setAttribute("colspan", String(cells.length));
  return [row, createElement("tr", "note", note)];
}

/** @type {(witness: Witness) => HTMLElement} */
export function renderWitness(witness) {
  const facts = witness.reachable
    ? [`epoch ${formatCount(witness.epoch)}`, witness.leader ? "leader" : "", witness.learner ? "learner" : "", witness.voting ? "" : "not voting"]
    : ["unreachable"];
  const severity = witness.reachable ? (witness.voting ? "ok" : "warning") : "critical";
  const element = createElement("span", `witness ${severity}`, witness.name, createElement("span", "muted", facts.filter(Boolean).join(" · ")));
  element.title = witness.detail ?? witness.address;
  return element;
}

/**
 * Prevents a line break at the hyphen of a name such as main-2.
 * @type {(text: string) => (HTMLElement|string)[]}
 */
const keepNamesWhole = (text) => text.split(/(\w+-\w+,?)/).map((part, index) => (index % 2 ? createElement("span", "unbroken", part) : part));

/** @type {(entry: HistoryEntry) => HTMLElement} */
export function renderEpoch({ epoch, term, summary, change }) {
  const origin = [change.time ? formatTimestamp(change.time) : "", change.actor ?? ""].filter(Boolean).join(" · ");
  const element = createElement("li", epoch === term ? "new-term" : "",
    createElement("span", "number", String(epoch)),
    createElement("span", "muted", origin),
    createElement("span", "", ...keepNamesWhole(summary)),
    ...(change.reason ? [createElement("q", "muted", change.reason)] : []));
  element.dataset.key = String(epoch);
  return element;
}
