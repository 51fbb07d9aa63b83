// Shows the members and the shards of a cluster.

import { formatCount, formatDuration, formatNumber, getElement, setText } from "./display.js";

/**
 * The fields of GET /v1/cluster that the page shows.
 * @typedef {object} Member
 * @property {string} address
 * @property {string} zone
 * @property {string} version
 * @property {string} phase
 * @property {boolean} isolated
 * @property {string} [error]
 * @property {string[]} [unreachable]
 * @property {string[]} [failing_shards]
 * @property {number} owned_shards
 * @property {number} owned_keys
 * @property {number} followed_shards
 * @property {number} followed_keys
 *
 * @typedef {object} Shard
 * @property {string} id
 * @property {number} keys
 * @property {string} owner
 * @property {string} placed_owner
 * @property {{member: string, role: string, error?: string, lag_seconds: number}[]} followers
 * @property {string} [split]
 * @property {string} [split_error]
 *
 * @typedef {{self: string, ready: boolean, settled: boolean, members: Member[], shards: Shard[]}} Cluster
 * @typedef {{cells: string[], isHealthy: boolean}} Row
 */

/**
 * @param {Member} member
 * @returns {Row}
 */
function describeMember(member) {
  const problems = [
    member.error && `unreachable: ${member.error}`,
    member.isolated && "isolated",
    member.unreachable && `cannot call ${member.unreachable.join(", ")}`,
    member.failing_shards && `cannot restore ${formatCount(member.failing_shards.length, "shard")}`,
  ].filter(Boolean);
  return {
    isHealthy: problems.length === 0,
    cells: [
      member.address, member.zone, `${member.owned_shards} (${formatCount(member.owned_keys, "key")})`,
      `${member.followed_shards} (${formatCount(member.followed_keys, "key")})`, member.version, problems.join("; ") || member.phase,
    ],
  };
}

/**
 * @param {Shard} shard
 * @returns {Row}
 */
function describeShard({ id, keys, owner, placed_owner, followers, split, split_error }) {
  const ownerStates = [
    owner || "none",
    placed_owner !== owner && placed_owner && `moving to ${placed_owner}`,
    split_error ? `split failed: ${split_error}` : split && `split ${split}`,
  ];
  const followerStates = followers.map(({ member, role, error, lag_seconds }) => `${member} (${role}, ${error ?? `${formatDuration(lag_seconds)} behind`})`);
  return {
    isHealthy: owner !== "" && !split_error && followers.some(({ role }) => role === "standby"),
    cells: [id, formatNumber(keys), ownerStates.filter(Boolean).join(", "), followerStates.join(", ") || "none"],
  };
}

/**
 * Reuses the elements, so that a refresh keeps the selection.
 * @param {string} id of a tbody
 * @param {Row[]} rows
 */
function renderRows(id, rows) {
  const body = /** @type {HTMLTableSectionElement} */ (getElement(id));
  while (body.rows.length > rows.length) body.deleteRow(-1);
  rows.forEach(({ cells, isHealthy }, index) => {
    const row = body.rows[index] ?? body.insertRow();
    row.classList.toggle("unhealthy", !isHealthy);
    cells.forEach((text, column) => setText(row.cells[column] ?? row.insertCell(), text));
  });
}

/** @param {Cluster} [cluster] absent for a single node */
export function renderCluster(cluster) {
  getElement("cluster").hidden = !cluster;
  if (!cluster) return;
  const state = cluster.settled ? "settled" : cluster.ready ? "ready, and not settled" : "a shard has no owner";
  setText("cluster-state", `${formatCount(cluster.members.length, "member")} · ${state} · as seen by ${cluster.self}`);
  renderRows("members", cluster.members.map(describeMember));
  const shards = cluster.shards.map(describeShard);
  setText("shard-summary", `${formatCount(shards.length, "shard")}, ${shards.filter(({ isHealthy }) => isHealthy).length} with an owner and a follower`);
  renderRows("shards", shards);
}
