// Polls the node's API and updates the page.

import { fetchJSON, hasToken, RequestError, setToken } from "./api.js";
import { listBanners, renderBanners } from "./banners.js";
import { renderCluster } from "./cluster.js";
import { formatCount, formatCoverage, formatDuration, formatLength, formatNumber, formatPercent, formatTime, getElement, setText } from "./display.js";
import { renderMap } from "./keyspace-map.js";
import { refreshLookup } from "./lookup.js";

/**
 * The fields of GET /v1/stats that the page shows.
 * @typedef {object} Stats
 * @property {string} peer_id
 * @property {string[] | null} addrs
 * @property {string} started_at
 * @property {number} interval_seconds
 * @property {boolean} keeping_up
 * @property {string} binding_limit
 * @property {number} catch_up_seconds negative if the node is not catching up
 * @property {number} keys
 * @property {number} disk_bytes
 * @property {number} datasets
 * @property {number} denied_keys
 * @property {{message: string}} [stale]
 * @property {Record<"members" | "unfollowed_shards" | "failing_copies" | "isolated_members" | "forced_shards", number> & {bucket_error?: string}} [cluster]
 * @property {{role: string, error?: string, lag_seconds: number}} [replication]
 * @property {{warnings: {message: string}[] | null, bitswap?: Record<"sent_blocks" | "failed_fetches" | "hash_mismatches", number>}} [retrieval]
 * @property {{positions: string, cause: string}[]} [damage]
 * @property {{phase: string, phase_progress: number, listed_keys: number}} [sync]
 * @property {number} capacity_keys negative without a known limit
 * @property {number} estimated_coverage negative if it is unknown
 * @property {Record<"peers" | "records" | "age_seconds", number>} backlog
 * @property {Record<"position" | "regions" | "overdue_regions", number>} sweep
 * @property {Record<"estimated_size" | "live_peers" | "failed_peers" | "unroutable_peers" | "churn_per_hour" | "probe_period_seconds"
 *   | "connections" | "peak_connections" | "max_connections" | "records_per_second", number> & {max_connections_source: string}} network
 * @property {Record<"provided_keys" | "removed_keys" | "refused_keys" | "records" | "disk_errors", number>} totals
 */

const REFRESH_MILLISECONDS = 2000;
const TREND_LENGTH = 30;

/** @type {Map<string, number[]>} recent values of each tile */
const trends = new Map();

/** @type {number | undefined} when the figures on the page were received */
let updatedAt;
/** Counts the submitted tokens. The response to an earlier one is dropped. */
let tokenAttemptCount = 0;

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
  renderGaugeTile("coverage", estimated_coverage, formatCoverage(estimated_coverage), "findable, by the node's estimate");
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
  setText("capacity", stats.capacity_keys < 0 ? "No known limit" : formatCount(stats.capacity_keys, "key"));
  setText("ingest", `${formatNumber(totals.provided_keys)} keys provided, ${formatNumber(totals.removed_keys)} removed, ` +
    `${formatNumber(totals.refused_keys)} refused; ${formatNumber(totals.disk_errors)} disk errors`);
  setText("catalog", `${stats.datasets < 0 ? "datasets" : formatCount(stats.datasets, "dataset")}, ${formatCount(stats.denied_keys, "denied key")}`);
  const bitswap = stats.retrieval?.bitswap;
  setText("bitswap", bitswap ? `${formatCount(bitswap.sent_blocks, "block")} sent, ${formatCount(bitswap.failed_fetches, "failed request")} to the gateway` : "Off");
  setText("addresses", stats.addrs?.join("\n") || "none");
  setText("started", formatTime(stats.started_at));
}

/**
 * @param {RequestError} error
 * @returns {import("./banners.js").Banner}
 */
function describeFailure({ status, message }) {
  if (status !== 401) {
    return { severity: "critical", title: "Node unreachable", detail: message, remedy: "Check that the node runs, and the tunnel or proxy to it. The page keeps trying." };
  }
  const attempt = tokenAttemptCount > 1 ? ` (attempt ${tokenAttemptCount})` : "";
  const detail = hasToken() ? `The node rejected this token${attempt}.` : "The node has an API token.";
  return { severity: "warning", title: "Token required", detail, remedy: "Enter its read-only or its full token." };
}

/** @param {RequestError} [error] the failure of the latest refresh */
function renderFreshness(error) {
  getElement("token-form").hidden = error?.status !== 401;
  getElement("dashboard").hidden = updatedAt === undefined;
  getElement("dashboard").classList.toggle("stale", error !== undefined);
  getElement("data-age").hidden = error === undefined || updatedAt === undefined;
  if (updatedAt !== undefined) setText("data-age", `The figures below are ${formatDuration((Date.now() - updatedAt) / 1000)} old, from ${formatTime(updatedAt)}.`);
}

async function refreshPage() {
  const attempt = tokenAttemptCount;
  try {
    /** @type {[Stats, import("./keyspace-map.js").Region[] | null]} */
    const [stats, regions] = await Promise.all([fetchJSON("v1/stats"), fetchJSON("v1/regions")]);
    /** @type {import("./cluster.js").Cluster | undefined} */
    const cluster = stats.cluster && await fetchJSON("v1/cluster", { hasProvider: false }).catch(() => undefined);
    if (attempt !== tokenAttemptCount) return;
    // A standby has not opened its keystore, so its zeros are no figures.
    updatedAt = stats.binding_limit === "standby" ? undefined : Date.now();
    renderBanners(listBanners(stats));
    renderTiles(stats);
    renderCluster(cluster);
    renderDetails(stats);
    renderMap(regions ?? [], stats.sweep.position, stats.interval_seconds);
    renderFreshness();
    await refreshLookup();
  } catch (error) {
    if (!(error instanceof RequestError)) throw error;
    if (attempt !== tokenAttemptCount) return;
    renderBanners([describeFailure(error)]);
    renderFreshness(error);
  }
}

function pollNode() {
  refreshPage().finally(() => setTimeout(pollNode, REFRESH_MILLISECONDS));
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  setToken(input.value.trim());
  input.value = "";
  tokenAttemptCount++;
  refreshPage();
});
pollNode();
