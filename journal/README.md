# Journal

One file for each decision or bug: the problem, the options with their numbers, and what failed. Entries are not updated when the code moves on; [the docs](../docs/architecture.md) describe the present.
Commits 191be65, 8a274e8 and 0517994 are the versions 0.1.0, 0.2.0 and 0.3.0.

## Design

### Scheduling and capacity

- [Admission that refuses only in overload](design/admission.md)
- [The chunk scheduler and the capacity model](design/chunk-scheduler.md)
- [Dividing urgent repairs among peers](design/claims.md)
- [Where the connections and the planner's time go](design/connection-budget.md)
- [The coverage estimate, retries and resends](design/coverage-estimate.md)
- [Discovery without a lookup state machine](design/discovery.md)
- [Keys that overtake a backlog](design/express-keys.md)
- [The order of work when visits are the limit](design/few-visits.md)
- [Holding the floor](design/floor.md)
- [One measurement of the link](design/link-measurement.md)
- [One link monitor, and a peer table for 200,000 peers](design/link-monitor.md)
- [One value per record](design/order-by-value.md)
- [Sizing before a node exists](design/planning.md)
- [Spare replicas against probe rate](design/probes-and-spares.md)
- [Region size, assignments and the size estimate](design/region-sizing.md)
- [Releasing new keys through a window](design/release-window.md)
- [Renewal by age, and repair by need](design/repair-by-need.md)
- [Repairing the most endangered keys first](design/repair-priority.md)
- [Scheduling: slots, and who gets the next session](design/scheduling.md)
- [Peers that pass audits and give clients nothing](design/suspects.md)

### The keystore

- [Bulk commands on several cores](design/bulk-commands.md)
- [A replacement as a difference](design/dataset-difference.md)
- [Datasets and denials as rows among the keys](design/datasets.md)
- [The keystore through its commands, against 0.3.0](design/keystore-commands.md)
- [Surviving a damaged disk](design/keystore-damage.md)
- [Duplicate check on the write path, or a deferred merge](design/keystore-duplicates.md)
- [Fingerprint files in place of rewritten Bloom filters](design/keystore-fingerprints.md)
- [A suspected regression of Provide's p99, and the sync under load](design/keystore-latency-regression.md)
- [A commit log in front of Pebble](design/keystore-log.md)
- [Lookups of saved keys, and the bytes that ingest writes](design/keystore-lookups.md)
- [Maintenance beside the writes, and the cost of compactions](design/keystore-maintenance.md)
- [The keystore's roofline, and the missed latency target](design/keystore-roofline.md)
- [Runs of the keystore at full size](design/keystore-runs.md)
- [Listing new keys, and sharing scans](design/keystore-scans.md)
- [Tiered tables in place of Pebble](design/keystore-tables.md)
- [Provide latency during a sweep](design/provide-latency.md)
- [Telling a complete key list from a truncated one](design/sync-safety.md)

### The network

- [Addresses once](design/addresses-once.md)
- [Acknowledgements from batch peers](design/batch-acknowledgements.md)
- [Finding removed keys after a digest mismatch](design/batch-reconciliation.md)
- [The batch peer's record store](design/batch-record-store.md)
- [A cap that holds at the socket level](design/connection-cap.md)
- [Getting a gateway's address to clients](design/gateway-addresses.md)
- [Whether to own a Noise handshake](design/noise-review.md)
- [Send throughput and the comparison with upstream](design/send-throughput.md)
- [The steady state's CPU time](design/steady-state-cpu.md)
- [The stock sender](design/stock-sender.md)

### Buckets, ownership and the cluster

- [Denials, syncs and datasets across shards](design/cluster-catalog.md)
- [Ingest in a cluster](design/cluster-ingest.md)
- [Late and repeated writes in a cluster](design/cluster-late-writes.md)
- [Membership and placement in a cluster](design/cluster-placement.md)
- [A cluster on many machines](design/cluster-scale.md)
- [Splitting a shard](design/cluster-split.md)
- [Object stores other than MinIO](design/object-stores.md)
- [Ownership of an identity](design/ownership.md)
- [A node as one shard of many](design/shards.md)

### Interfaces and input

- [Who may call an API without a token](design/api-access.md)
- [Limits of the HTTP API](design/api-limits.md)
- [Memory of concurrent provide requests](design/api-memory.md)
- [CAR files in object storage, and which of their blocks to announce](design/car-input.md)
- [Following a gateway's denylist](design/denylists.md)
- [Input parsing](design/input-parsing.md)
- [How the plugin attaches to Kubo](design/kubo-plugin.md)
- [Layers, and a node behind the public package](design/package-layout.md)

### Measurement and checks

- [Baseline](design/baseline.md)
- [The capacity beside very slow peers](design/capacity-beside-slow-peers.md)
- [CI on a host that withholds its cores](design/ci-steal-time.md)
- [Fleet runs](design/fleet.md)
- [The main job at full size](design/full-size.md)
- [Generated scenarios, utilization and the floor](design/generated-scenarios.md)
- [Holders follow the link](design/holders.md)
- [Interop tests](design/interop.md)
- [Running the checks in parallel](design/parallel-ci.md)
- [The independent promise check](design/promise-check.md)
- [The main job on 14 nodes](design/reference-fleet.md)
- [The announcer's figures against 0.3.0](design/release-comparison.md)
- [Scaling runs](design/scaling.md)
- [Simulated peers](design/simulated-peers.md)
- [How the simulator reaches its verdict](design/simulator-verdict.md)
- [Why a seeded virtual run varies](design/virtual-run-variation.md)
- [The real pool and senders in virtual time](design/virtual-transport.md)

## Bugs

A file is named by the ID that [the known issues](../docs/known-issues.md) use.

| Area | Covers |
|---|---|
| [api](bugs/api/) | HTTP calls and their clients |
| [bucket](bugs/bucket/) | Replication and failover |
| [checks](bugs/checks/) | Tests, scenarios and reviews of changed checks |
| [cluster](bugs/cluster/) | Members and shards |
| [input](bugs/input/) | Lists, CAR files and `dataset sync` |
| [keystore](bugs/keystore/) | Damage, full disks and repair |
| [kubo](bugs/kubo/) | The plugin and the adapter |
| [network](bugs/network/) | Connections, lookup peers and retrieval |
| [ownership](bugs/ownership/) | Old disks and the witness |
| [planning](bugs/planning/) | Findability, admission and stats |
