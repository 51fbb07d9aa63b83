// Chooses the banners at the top of the page. Each one that reports a problem names its remedy.

import { formatCount, formatDuration, formatPercent, formatSentence, getElement, setText } from "./display.js";

/**
 * @typedef {import("./status.js").Stats} Stats
 * @typedef {{severity: "normal" | "warning" | "critical", title: string, detail: string, remedy?: string}} Banner
 */

/** @type {Record<string, {cause: string, remedy: string}>} by binding limit */
export const LIMITS = {
  offline: { cause: "No peer answers.", remedy: "Check --bootstrap, --protocol and the firewall." },
  address: { cause: "The node has no address to announce.", remedy: "Set --announce-addr." },
  disk: { cause: "The disk is full, returns errors or has lost data.", remedy: "Free space, and look for disk errors in the node's log." },
  bandwidth: { cause: "The bandwidth limit is too low.", remedy: "Raise --max-bandwidth, or move keys to another node." },
  "dial-rate": { cause: "Transfers wait for dials.", remedy: "Raise --max-dial-rate." },
  connections: { cause: "Transfers wait for connections.", remedy: "Raise --max-connections." },
  throughput: { cause: "The CPU, the link or the peers are too slow.", remedy: "Check the use of the CPU and the link, or move keys to another node." },
  "records-per-peer": {
    cause: "Each peer has as many records as the node may give it.",
    remedy: "Announce fewer keys with --select entities, or raise --max-records-per-peer.",
  },
  "record-loss": {
    cause: "Peers drop records before they are due to expire.",
    remedy: "Set --record-ttl to the peers' real lifetime, and --interval to under half of it.",
  },
  stale: { cause: "The node is stale, and announces nothing.", remedy: "See below." },
  unverified: { cause: "The node has not yet learned from its peers whether its disk is the current one.", remedy: "Check --bootstrap and the firewall." },
  standby: { cause: "The node does not hold its bucket's lease.", remedy: "Call the owner, or list all nodes of the bucket in --api." },
  "missing-shard": { cause: "A shard of the cluster has no reachable owner, so these figures lack its keys.", remedy: "If this lasts, run keysweep cluster status." },
  "first-sync": { cause: "The node announces nothing until its first sync has removed keys.", remedy: "If this lasts, read Last sync in ipfs provide stat." },
  "unsaved-keys": { cause: "Keys that were refused earlier wait for a sync.", remedy: "Run ipfs routing reprovide." },
};

/** @type {Record<string, string>} by binding limit, where the remedy in LIMITS names a flag of the daemon */
const KUBO_REMEDIES = {
  offline: "Check ipfs swarm peers, Kubo's Bootstrap list and the firewall.",
  address: "Make Kubo reachable, or set Addresses.Announce.",
  bandwidth: "Raise Plugins.Plugins.keysweep.Config.MaxBandwidth.",
  "dial-rate": "Raise Plugins.Plugins.keysweep.Config.MaxDialRate.",
  connections: "Raise Plugins.Plugins.keysweep.Config.MaxConnections, and Swarm.ConnMgr with it.",
  "records-per-peer": "Set Provide.Strategy to roots, or raise Plugins.Plugins.keysweep.Config.MaxRecordsPerPeer.",
  "record-loss": "Set Provide.DHT.Interval to under half of the time for which peers keep a record.",
};

/** @type {Record<string, string>} by the source of the connection cap */
const CONNECTION_CAP_REMEDIES = {
  "open-files": "Raise the open-file limit: ulimit -n, or LimitNOFILE under systemd.",
  "host-resource-manager": "Raise the connection limits of the libp2p host's resource manager.",
};

/** @type {Record<string, (stats: Stats) => Banner[]>} the banners below the verdict, most severe first */
export const NOTICES = {
  bucket: ({ replication }) => replication?.error ? [{
    severity: "critical",
    title: "Bucket unavailable",
    detail: formatSentence(replication.error),
    remedy: "Restore access to the bucket. During a long outage, restart the last owner without --bucket.",
  }] : [],
  "cluster-bucket": ({ cluster }) => cluster?.bucket_error ? [{
    severity: "critical",
    title: "Bucket unavailable",
    detail: `${formatSentence(cluster.bucket_error)} The cluster announces ${formatCount(cluster.forced_shards, "shard")} without it.`,
    remedy: "Restore access to the bucket. During a long outage, run keysweep cluster force-announce.",
  }] : [],
  "cluster-member": ({ cluster }) => cluster && cluster.isolated_members + cluster.failing_copies > 0 ? [{
    severity: "warning",
    title: "A member fails",
    detail: "It is cut off from the others, or cannot restore a shard. Other members hold its shards.",
    remedy: "Check the network and the disk of the member that is marked below.",
  }] : [],
  stale: ({ stale }) => stale ? [{ severity: "critical", title: "Stale", detail: formatSentence(stale.message) }] : [],
  damage: ({ damage = [], retrieval }) => damage.slice(0, 1).map(({ positions, cause }) => ({
    severity: "critical",
    title: "Keystore damaged",
    detail: `Keys may be missing in ${formatCount(damage.length, "range")}, starting with ${positions}: ${cause}.`,
    remedy: retrieval ? "Run keysweep sync with the complete list of keys, after keysweep dataset sync if you use it." : "Run ipfs routing reprovide.",
  })),
  retrieval: ({ retrieval }) => (retrieval?.warnings ?? []).map(({ message }) => ({
    severity: "warning",
    title: "Not retrievable",
    detail: formatSentence(message),
  })),
  "hash-mismatch": ({ retrieval }) => retrieval?.bitswap?.hash_mismatches ? [{
    severity: "warning",
    title: "Corrupt blocks",
    detail: `Since the start, the gateway has returned ${formatCount(retrieval.bitswap.hash_mismatches, "block")} with the wrong hash.`,
    remedy: "Run keysweep verify --fetch, and check the gateway's storage.",
  }] : [],
  "connection-cap": ({ network }) => network.max_connections_source in CONNECTION_CAP_REMEDIES ? [{
    severity: "warning",
    title: "Connection cap lowered",
    detail: `The node can use only ${formatCount(network.max_connections, "connection")}.`,
    remedy: CONNECTION_CAP_REMEDIES[network.max_connections_source],
  }] : [],
  unroutable: ({ network }) => network.unroutable_peers > 0 ? [{
    severity: "warning",
    title: "Peers without a route",
    detail: `The node cannot send records to ${formatCount(network.unroutable_peers, "peer")}.`,
    remedy: "Give the machine both IPv4 and IPv6.",
  }] : [],
  empty: ({ keys, sync, stale, binding_limit }) => keys === 0 && !sync && !stale && binding_limit !== "standby" && binding_limit !== "missing-shard" ? [{
    severity: "warning",
    title: "No keys",
    detail: "The node announces nothing.",
    remedy: "Run keysweep provide, or on Kubo add content. If the node had keys, check its data directory.",
  }] : [],
  sync: ({ sync }) => sync ? [{
    severity: "normal",
    title: "Sync running",
    detail: `${formatCount(sync.listed_keys, "key")} read; ${sync.phase}${sync.phase === "reading" ? "" : `, ${formatPercent(sync.phase_progress)} done`}.`,
  }] : [],
};

/** @param {Stats} stats */
function describeOutlook({ keys, capacity_keys, catch_up_seconds, stale }) {
  if (stale) return "";
  if (capacity_keys >= 0 && keys > capacity_keys) return ` The saved keys exceed the capacity of ${formatCount(capacity_keys, "key")}.`;
  if (catch_up_seconds < 0) return " The node is not catching up.";
  return catch_up_seconds > 0 ? ` Catches up in ${formatDuration(catch_up_seconds)}.` : "";
}

/**
 * @param {Stats} stats
 * @returns {Banner}
 */
function createVerdict(stats) {
  if (stats.keeping_up) return { severity: "normal", title: "Keeping up", detail: "The node is online, accepts keys and has no overdue region." };
  const { cause, remedy } = LIMITS[stats.binding_limit] ?? { cause: `The binding limit is ${stats.binding_limit}.`, remedy: "Run keysweep stats." };
  if (stats.binding_limit === "standby" && stats.replication) {
    const { role, lag_seconds } = stats.replication;
    return { severity: "normal", title: "Not the owner", detail: `${cause} Its role is ${role}, and it is ${formatDuration(lag_seconds)} behind.`, remedy };
  }
  const capRemedy = stats.binding_limit === "connections" ? CONNECTION_CAP_REMEDIES[stats.network.max_connections_source] : undefined;
  // Only the daemon reports retrieval, and only the Kubo plugin also serves this page.
  const kuboRemedy = stats.retrieval ? undefined : KUBO_REMEDIES[stats.binding_limit];
  return { severity: "critical", title: "Not keeping up", detail: cause + describeOutlook(stats), remedy: capRemedy ?? kuboRemedy ?? remedy };
}

/**
 * @param {Element} element has one child each for the title, the detail and the remedy
 * @param {Banner} banner
 */
function fillBanner(element, { severity, title, detail, remedy = "" }) {
  element.setAttribute("data-severity", severity);
  [title, detail, remedy].forEach((text, index) => setText(element.children[index], text));
}

/** @param {Banner[]} banners the verdict, then the notices */
export function renderBanners(banners) {
  document.title = `${banners[0].title} · keysweep`;
  const container = getElement("banners");
  while (container.children.length > banners.length) container.lastElementChild?.remove();
  banners.forEach((banner, index) => {
    if (index === container.children.length) container.append(container.children[0].cloneNode(true));
    fillBanner(container.children[index], banner);
  });
}

/** @param {Stats} stats */
export function listBanners(stats) {
  return [createVerdict(stats), ...Object.values(NOTICES).flatMap((listNotices) => listNotices(stats))];
}
