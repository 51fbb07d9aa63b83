// Formats values and writes them into the page. Values from the node are only ever assigned as text.

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 4 });

/** @param {number} value */
export function formatNumber(value) {
  return value < 1e7 ? Math.round(value).toLocaleString("en") : compactFormat.format(value);
}

/**
 * Returns count and noun, such as "1 key" or "1,000 keys".
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * Rounds down, so that only a share of 1 is shown as 100%.
 * @param {number} share
 */
export function formatPercent(share) {
  const roundingError = 1e-9;
  return `${Math.floor(share * 10000 + roundingError) / 100}%`;
}

/** @param {number} share negative if it is unknown */
export function formatCoverage(share) {
  return share < 0 ? "unknown" : formatPercent(share);
}

/** @param {string} message from the node, in lower case and without a full stop */
export function formatSentence(message) {
  return `${message.charAt(0).toUpperCase()}${message.slice(1)}.`;
}

/** @param {string | number} time */
export function formatTime(time) {
  return new Date(time).toLocaleString();
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.max(0, Math.round(seconds))} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return `${Math.round(seconds / 360) / 10} h`;
}

/**
 * Returns share, clamped to 0 to 1, as a CSS percentage.
 * @param {number} share
 */
export function formatLength(share) {
  return `${Math.min(Math.max(share, 0), 1) * 100}%`;
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`no element has the id ${id}`);
  return element;
}

/**
 * @param {string | Element} target an element or its id
 * @param {string} text
 */
export function setText(target, text) {
  const element = typeof target === "string" ? getElement(target) : target;
  // An assignment would clear the selection and make screen readers repeat the text.
  if (element.textContent !== text) element.textContent = text;
}
