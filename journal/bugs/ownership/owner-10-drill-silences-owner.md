# OWNER-10: a restore drill silenced a running node

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Without `--take-over`, a drill took the identity from a node that was busy, had a full disk or had just restarted.

**Cause.** Publications waited for a connection behind transfers of 30 s, needed a write to the disk, and paused for 40 s after a crash.

**Fix.** The connections to the heartbeat peers are pinned, and heartbeats run beside lookups. A node that may not or cannot advance its version renews the last record instead: the same sequence number with a later expiry, which IPNS servers prefer.
A pool with a single outbound connection pins none. With `--max-connections 2` and a limited bandwidth, the third `resume` of a drill still succeeded. Such a node now [publishes](owner-30-drill-with-shorter-interval.md) that it can be silent for 4 minutes,
which is 8 transfers. All 8 calls in 5 minutes were then refused, after up to 72 s.

**Cost.** Up to 4 connections, at most an eighth of the outbound ones but at least one, carry no transfers to other peers. The witness has two more optional fields. Not measured. After the crash of a node with a single outbound connection, a sync or `resume` waits for 4 minutes.

**Test.** `TestDrillHearsLiveOwner`, `TestDrillHearsOwnerWithSingleConnection` and `TestWaitingSessionDoesNotEvictPinnedConnection`. A node that is cut off cannot be told from a stopped one: `TestDrillHearsOfflineOwner` is the expected failure.
