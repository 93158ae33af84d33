// @ts-check
// Number formats. An unknown value is shown as a dash, never as zero.

/** @typedef {number|null|undefined} OptionalNumber */

export const UNKNOWN = "–";

/** @type {(value: number) => string} */
const formatDigits = (value) => String(value >= 100 ? Math.round(value) : Number(value.toPrecision(value >= 10 ? 3 : 2)));

/** @type {(count: OptionalNumber) => string} */
export const formatCount = (count) => (count == null ? UNKNOWN : Math.round(count).toLocaleString("en-US"));

/** @type {(time: number|string) => string} */
export const formatClock = (time) => new Date(time).toLocaleTimeString("en-GB");

/** @type {(time: number|string) => string} */
export const formatClockWithZone = (time) => new Date(time).toLocaleTimeString("en-GB", { timeZoneName: "short" });

/**
 * @param {OptionalNumber} bytes
 * @returns {string}
 */
export function formatBytes(bytes) {
  if (bytes == null) return UNKNOWN;
  if (bytes < 1) return "0 B";
  const exponent = Math.min(Math.floor(Math.log2(bytes) / 10), 5);
  return `${formatDigits(bytes / 1024 ** exponent)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

/**
 * @param {OptionalNumber} seconds
 * @returns {string}
 */
export function formatSeconds(seconds) {
  if (seconds == null) return UNKNOWN;
  if (seconds < 1) return `${formatDigits(seconds * 1000)} ms`;
  if (seconds < 120) return `${formatDigits(seconds)} s`;
  if (seconds < 7200) return `${formatDigits(seconds / 60)} min`;
  if (seconds < 172800) return `${formatDigits(seconds / 3600)} h`;
  return `${formatDigits(seconds / 86400)} d`;
}

/**
 * Returns the time of day and its zone, with the date unless it is today's.
 * @param {string} time
 * @returns {string}
 */
export function formatTimestamp(time) {
  const date = new Date(time);
  const day = date.toDateString() === new Date().toDateString() ? "" : `${date.toLocaleDateString("sv-SE")} `;
  return day + formatClockWithZone(time);
}
