# An overload of small calls collapsed a cluster

**How it showed.** Fourteen machines that were offered 4,000 calls of 100 keys a second saved 1,046 keys/s, with 2,300 connections between members in each process.

**Cause.** Nothing bounded the calls in progress below the API's connections. Attempts timed out at their owners after most of their work, and were repeated. Each held a connection, and a timeout closed it.

**Fix.** [Shared requests and a bound on the parts in progress](../../design/cluster-ingest.md). `scripts/test-cluster.sh -v -run Ingest -ingest-duration 12s -shards 64 -small-call-rate 300000` reproduces it on six cores.
