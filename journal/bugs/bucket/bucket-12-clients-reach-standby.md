# BUCKET-12: Bitswap clients connected to the standby

**Found by** an independent tester (a model) of replication. After a failover, 3 of 3 stock Kubo clients timed out.

**Cause.** Peers return the addresses of both machines. The standby listened under the shared peer ID without serving Bitswap, and a client keeps its first connection.

**Fix.** A node that is not the owner closes its connections, and refuses inbound ones before their handshake. It keeps its ports, so a wrong `--listen` still fails at the start.

**Cost.** A standby cannot be probed over libp2p.

**Test.** `TestStandbyRefusesPeersAndRestoresItsDamagedDisk` in `internal/daemon`, which fails at 8a274e8.
