// Draws the keyspace as rows in reading order. The row count is a power of two,
// so every prefix is one rectangle: part of a row, or several whole rows.

import { formatDuration, formatLength, formatNumber, formatPercent, getElement, setText } from "./display.js";

/**
 * @typedef {object} Region
 * @property {string} prefix
 * @property {number} peers
 * @property {number} keys
 * @property {number} coverage
 * @property {number} age_seconds
 * @property {string} next_slot
 * @property {boolean} overdue
 */

/**
 * @param {Region[]} regions
 * @param {number} sweepPosition
 * @param {number} intervalSeconds
 */
export function renderMap(regions, sweepPosition, intervalSeconds) {
  const rowCount = 2 ** Math.max(0, Math.round(Math.log2(regions.length / 4) / 2));
  getElement("regions").replaceChildren(...regions.map((region) => createCell(region, rowCount, intervalSeconds)));
  positionRectangle(getElement("cursor"), sweepPosition, 0, rowCount);
}

/**
 * @param {Region} region
 * @param {number} rowCount
 * @param {number} intervalSeconds
 */
function createCell(region, rowCount, intervalSeconds) {
  const cell = document.createElementNS("http://www.w3.org/2000/svg", "rect");
  const size = 2 ** -region.prefix.length;
  positionRectangle(cell, parseInt(`0${region.prefix}`, 2) * size, size, rowCount);
  cell.setAttribute("width", formatLength(size * rowCount));
  cell.dataset.state = getState(region);
  cell.style.setProperty("--age", formatLength(region.age_seconds / intervalSeconds));
  cell.style.setProperty("--coverage", formatLength(region.coverage));
  cell.addEventListener("pointerenter", () => setText("region-detail", describeRegion(region)));
  return cell;
}

/**
 * @param {Element} rectangle
 * @param {number} start position in the keyspace, 0 to 1
 * @param {number} size share of the keyspace
 * @param {number} rowCount
 */
function positionRectangle(rectangle, start, size, rowCount) {
  rectangle.setAttribute("x", formatLength((start * rowCount) % 1));
  rectangle.setAttribute("y", formatLength(Math.floor(start * rowCount) / rowCount));
  rectangle.setAttribute("height", formatLength(Math.max(size, 1 / rowCount)));
}

/** @param {Region} region */
function getState(region) {
  if (region.overdue) return "overdue";
  if (region.keys === 0) return "empty";
  return region.coverage < 1 ? "partial" : "findable";
}

/** @param {Region} region */
function describeRegion(region) {
  return [
    `Region ${region.prefix || "(whole keyspace)"}${region.overdue ? ", overdue" : ""}`,
    `${formatNumber(region.keys)} keys`,
    `${formatNumber(region.peers)} peers`,
    `${formatPercent(region.coverage)} findable`,
    `oldest record ${formatDuration(region.age_seconds)}`,
    `next slot ${new Date(region.next_slot).toLocaleString()}`,
  ].join(" · ");
}
