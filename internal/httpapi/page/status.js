// Polls the node's API and updates the page.

import { formatDuration, formatLength, formatNumber, formatPercent, getElement, setText } from "./display.js";
import { renderMap } from "./keyspace-map.js";

/**
 * The fields of GET /v1/stats that the page shows.
 * @typedef {object} Stats
 * @property {string} peer_id
 * @property {string[] | null} addrs
 * @property {string} started_at
 * @property {number} interval_seconds
 * @property {boolean} keeping_up
 * @property {string} binding_limit
 * @property {number} catch_up_seconds
 * @property {number} keys
 * @property {number} disk_bytes
 * @property {number} capacity_keys
 * @property {number} estimated_coverage
 * @property {Record<"peers" | "records" | "age_seconds", number>} backlog
 * @property {Record<"position" | "regions" | "overdue_regions", number>} sweep
 * @property {Record<"estimated_size" | "live_peers" | "failed_peers" | "churn_per_hour" | "probe_period_seconds"
 *   | "connections" | "peak_connections" | "max_connections" | "records_per_second", number>} network
 * @property {Record<"provided_keys" | "removed_keys" | "refused_keys" | "records" | "disk_errors", number>} totals
 */

const REFRESH_MILLISECONDS = 2000;
const REQUEST_TIMEOUT_MILLISECONDS = 10000;
const TREND_LENGTH = 30;
const TOKEN_STORAGE_KEY = "keysweep-token";

/** @type {Record<string, string>} */
const LIMIT_DESCRIPTIONS = {
  offline: "No peer answers.",
  address: "The node has no address to announce.",
  disk: "The disk is full or returns errors.",
  bandwidth: "Limited by --max-bandwidth.",
  "dial-rate": "Limited by --max-dial-rate.",
  connections: "Limited by --max-connections.",
  throughput: "Limited by the CPU, the link or the peers.",
};

/** @type {Map<string, number[]>} recent values of each tile */
const trends = new Map();

class UnauthorizedError extends Error {}

/**
 * @template T
 * @param {string} path
 * @returns {Promise<T>}
 */
async function fetchJSON(path) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS),
  });
  if (response.status === 401) {
    throw new UnauthorizedError(token ? "The node rejected this token." : "Enter the node's API token.");
  }
  if (!response.ok) throw new Error(`${path} returned HTTP ${response.status}`);
  return response.json();
}

/**
 * @param {boolean} isHealthy
 * @param {string} title
 * @param {string} detail
 */
function renderVerdict(isHealthy, title, detail) {
  document.title = `${title} · keysweep`;
  getElement("verdict").dataset.healthy = String(isHealthy);
  setText("verdict-title", title);
  setText("verdict-detail", detail);
}

/** @param {Stats} stats */
function describeLimit(stats) {
  const limit = LIMIT_DESCRIPTIONS[stats.binding_limit] ?? stats.binding_limit;
  if (stats.capacity_keys >= 0 && stats.keys > stats.capacity_keys) return `${limit} The saved keys exceed the capacity.`;
  return stats.catch_up_seconds > 0 ? `${limit} Catches up in ${formatDuration(stats.catch_up_seconds)}.` : limit;
}

/**
 * @param {string} id
 * @param {number} value
 * @param {string} detail
 * @param {(value: number) => string} formatValue
 */
function renderTrendTile(id, value, detail, formatValue = formatNumber) {
  setText(id, formatValue(value));
  setText(`${id}-detail`, detail);
  const values = [value, ...(trends.get(id) ?? [])].slice(0, TREND_LENGTH);
  trends.set(id, values);
  const maximum = Math.max(...values) || 1;
  const points = values.map((sample, age) => `${1 - age / (TREND_LENGTH - 1)},${1 - sample / maximum}`);
  getElement(`${id}-trend`).setAttribute("points", points.join(" "));
}

/**
 * @param {string} id
 * @param {number} share
 * @param {string} text
 * @param {string} detail
 */
function renderGaugeTile(id, share, text, detail) {
  setText(id, text);
  setText(`${id}-detail`, detail);
  getElement(`${id}-gauge`).style.setProperty("--share", formatLength(share));
}

/** @param {Stats} stats */
function renderTiles({ keys, disk_bytes, estimated_coverage, backlog, network, totals }) {
  const { connections, max_connections, peak_connections } = network;
  renderTrendTile("keys", keys, `${formatNumber(Math.ceil(disk_bytes / 2 ** 20))} MiB on disk`);
  const coverageText = estimated_coverage < 0 ? "unknown" : formatPercent(estimated_coverage);
  renderGaugeTile("coverage", Math.max(estimated_coverage, 0), coverageText, "findable, by the ledger");
  renderTrendTile("backlog", backlog.records, `records, oldest ${formatDuration(backlog.age_seconds)}`);
  renderTrendTile("rate", network.records_per_second, `${formatNumber(totals.records)} in total`);
  renderGaugeTile("connections", connections / max_connections, `${connections} / ${max_connections}`, `peak ${peak_connections}`);
  renderTrendTile("churn", network.churn_per_hour, `probe period ${formatDuration(network.probe_period_seconds)}`, formatPercent);
}

/** @param {Stats} stats */
function renderDetails(stats) {
  const { network, sweep, totals } = stats;
  setText("peer-id", stats.peer_id);
  setText("sweep", `${formatNumber(sweep.regions)} regions, ${formatNumber(sweep.overdue_regions)} overdue · ` +
    `sweep at ${formatPercent(sweep.position)} · interval ${formatDuration(stats.interval_seconds)}`);
  setText("peers", `${formatNumber(network.live_peers)} live, ${formatNumber(network.failed_peers)} failed, ` +
    `${formatNumber(stats.backlog.peers)} with a backlog; network size about ${formatNumber(network.estimated_size)}`);
  setText("capacity", stats.capacity_keys < 0 ? "No bandwidth limit" : `${formatNumber(stats.capacity_keys)} keys at the bandwidth limit`);
  setText("ingest", `${formatNumber(totals.provided_keys)} keys provided, ${formatNumber(totals.removed_keys)} removed, ` +
    `${formatNumber(totals.refused_keys)} refused; ${formatNumber(totals.disk_errors)} disk errors`);
  setText("addresses", stats.addrs?.join("\n") || "none");
  setText("started", new Date(stats.started_at).toLocaleString());
}

async function refreshPage() {
  const dashboard = getElement("dashboard");
  try {
    /** @type {Stats} */
    const stats = await fetchJSON("v1/stats");
    /** @type {import("./keyspace-map.js").Region[] | null} */
    const regions = await fetchJSON("v1/regions");
    renderTiles(stats);
    renderDetails(stats);
    renderMap(regions ?? [], stats.sweep.position, stats.interval_seconds);
    if (stats.keeping_up) renderVerdict(true, "Keeping up", "The node is online, accepts keys and has no overdue region.");
    else renderVerdict(false, "Not keeping up", describeLimit(stats));
    getElement("token-form").hidden = true;
    dashboard.hidden = false;
    dashboard.classList.remove("stale");
  } catch (error) {
    if (error instanceof UnauthorizedError) renderVerdict(false, "Token required", error.message);
    else renderVerdict(false, "Node unreachable", `The figures are out of date. ${error}`);
    getElement("token-form").hidden = !(error instanceof UnauthorizedError);
    dashboard.classList.add("stale");
  }
}

async function pollNode() {
  await refreshPage();
  setTimeout(pollNode, REFRESH_MILLISECONDS);
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_STORAGE_KEY, /** @type {HTMLInputElement} */ (getElement("token")).value.trim());
  refreshPage();
});
pollNode();
