// Draws the keyspace as rows in reading order. The row count is a power of two,
// so every prefix is one rectangle: part of a row, or several whole rows.

import { formatCount, formatCoverage, formatDuration, formatLength, formatTime, getElement, setText } from "./display.js";

/**
 * @typedef {object} Region
 * @property {string} prefix
 * @property {number} peers
 * @property {number} keys
 * @property {number} coverage negative if it is unknown
 * @property {number} age_seconds
 * @property {string} next_slot
 * @property {boolean} overdue
 */

/** @type {Region[]} in keyspace order */
let regions = [];
let rowCount = 1;
/**
 * A position in the keyspace, not an index, so that the selection survives splits and merges.
 * @type {number | undefined}
 */
let selectedPosition;

/**
 * @param {Region[]} newRegions
 * @param {number} sweepPosition
 * @param {number} intervalSeconds
 */
export function renderMap(newRegions, sweepPosition, intervalSeconds) {
  regions = newRegions;
  rowCount = 2 ** Math.max(0, Math.round(Math.log2(regions.length / 4) / 2));
  getElement("regions").replaceChildren(...regions.map((region) => createCell(region, intervalSeconds)));
  positionRectangle(getElement("cursor"), sweepPosition, 0);
  renderSelection();
}

/** @param {Region} region */
function getSize(region) {
  return 2 ** -region.prefix.length;
}

/** @param {Region} region */
function getStart(region) {
  return parseInt(`0${region.prefix}`, 2) * getSize(region);
}

/** Returns the index of the selected region, or -1. */
function findSelectedIndex() {
  return regions.findIndex((region) => selectedPosition !== undefined && selectedPosition < getStart(region) + getSize(region));
}

/** @param {number} position ignored if it is outside the keyspace */
function selectPosition(position) {
  if (position >= 0 && position < 1) selectedPosition = position;
  renderSelection();
}

function renderSelection() {
  const index = findSelectedIndex();
  const map = getElement("map");
  map.setAttribute("aria-valuemax", String(regions.length));
  map.setAttribute("aria-valuenow", String(Math.max(index, 0) + 1));
  if (index < 0) return;
  const region = regions[index];
  positionRectangle(getElement("selection"), getStart(region), getSize(region));
  // A screen reader repeats aria-valuetext at each change, so it omits the age.
  const summary = summarizeRegion(region);
  map.setAttribute("aria-valuetext", summary);
  setText("region-detail", `${summary} · oldest record ${formatDuration(region.age_seconds)} · next slot ${formatTime(region.next_slot)}`);
}

/**
 * @param {Region} region
 * @param {number} intervalSeconds
 */
function createCell(region, intervalSeconds) {
  const cell = document.createElementNS("http://www.w3.org/2000/svg", "rect");
  positionRectangle(cell, getStart(region), getSize(region));
  cell.dataset.state = getState(region);
  cell.style.setProperty("--age", formatLength(region.age_seconds / intervalSeconds));
  cell.style.setProperty("--coverage", formatLength(region.coverage));
  // pointerenter would fire at each refresh under a resting pointer, and undo the keyboard's selection.
  for (const type of ["pointermove", "pointerdown"]) cell.addEventListener(type, () => selectPosition(getStart(region)));
  return cell;
}

/**
 * @param {Element} rectangle
 * @param {number} start position in the keyspace, 0 to 1
 * @param {number} size share of the keyspace, or 0 to keep the width
 */
function positionRectangle(rectangle, start, size) {
  rectangle.setAttribute("x", formatLength((start * rowCount) % 1));
  rectangle.setAttribute("y", formatLength(Math.floor(start * rowCount) / rowCount));
  rectangle.setAttribute("height", formatLength(Math.max(size, 1 / rowCount)));
  if (size > 0) rectangle.setAttribute("width", formatLength(size * rowCount));
}

/** @param {Region} region */
function getState(region) {
  if (region.overdue) return "overdue";
  if (region.keys === 0) return "empty";
  if (region.coverage < 0) return "unknown";
  return region.coverage < 1 ? "partial" : "findable";
}

/** @param {Region} region */
function summarizeRegion(region) {
  return [
    `Region ${region.prefix || "(whole keyspace)"}${region.overdue ? ", overdue" : ""}`,
    formatCount(region.keys, "key"),
    formatCount(region.peers, "peer"),
    `coverage ${formatCoverage(region.keys === 0 ? -1 : region.coverage)}`,
  ].join(" · ");
}

getElement("map").addEventListener("focus", () => selectPosition(selectedPosition ?? 0));
getElement("map").addEventListener("keydown", (event) => {
  const region = regions[findSelectedIndex()];
  if (!region || event.altKey || event.ctrlKey || event.metaKey) return;
  const smallestStep = 2 ** -32;
  const start = getStart(region);
  /** @type {Record<string, number>} */
  const targets = {
    ArrowLeft: start - smallestStep,
    ArrowRight: start + getSize(region),
    ArrowUp: start - 1 / rowCount,
    ArrowDown: start + Math.max(getSize(region), 1 / rowCount),
    Home: 0,
    End: 1 - smallestStep,
  };
  if (!(event.key in targets)) return;
  event.preventDefault();
  selectPosition(targets[event.key]);
});
