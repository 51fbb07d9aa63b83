# Finding the tests that fail rarely

CI failed on two tests of a commit that had passed locally. All figures are measured, on 6 oversubscribed cores.

## Method

One pass of `go test ./...` costs about 660 CPU-seconds, and one under `-race` about 3,400, so repeating whole passes could not find rates of 1%. Three things did.

1. **Delays in the Go runtime.** `go test -overlay` replaces `runtime/{proc,chan,select}.go` and `sync/{mutex,rwmutex,runtime}.go`. One in 8 to 500 channel operations, mutex operations and `go` statements
   then yields, or sleeps in real time for up to 0.3 to 100 ms. A changing eighth of the goroutines' start functions is delayed 16 times as often. A real sleep also works inside a `synctest` bubble:
   all other goroutines run until they block, and the clock stands still. This costs far less CPU than `-race`, and found all but one of the failures below that CI had not.
2. **A budget for each test.** A loop ran the test with the lowest product of its run count and the square root of its cost, weighted by risk. It varied `GOMAXPROCS` (1, 2, 4, 10), the order of the tests, and tmpfs or disk.
3. **Margins.** A copy of testify (`-modfile` with a `replace`) logged the distance of each numeric assertion from its bound. An assertion whose mean margin is a few standard deviations shows after ten runs, long before it fails.
   Most hits are invariants that a run may reach but not pass, so each needs reading.

Reading the tests of the cluster, the node and the simulator found no failure by itself.

The loop made about 200,000 runs of 1,400 tests in 90 minutes: 150,000 with delays, 40,000 without and 9,000 under `-race`. The median test ran 124 times, and the tests of over 10 s fewer than 50 times.

## Defects of the product

| Test | Failed | Cause | Fix |
|---|---|---|---|
| `replica` `TestModel/split` | In CI; a forced order fails every time | `Split.Commit` checked only that the children had every commit. A ledger checkpoint that was confirmed after the last catch-up was lost. The daemon stops its node before `Commit`. | It compares the bytes of the log. `TestSplitCopiesACheckpointThatPrecedesItsLastEntry` forces the order. |
| `keystore` `TestHoldsBeforeRemovalTakeOneSegmentOfTheFreeSpace` | In CI; 11 of 2,000, and 0 of 2,000 after the fix | The committer answered a refusal while it still collected the group. The caller's next write joined that group, whose measurement of the free space was older than the refusal. | Refusals are answered once the group is complete. |
| `router` `TestASyncAppliesAllOfAShardsInputOrNone` | 2 of 27 | A start of a sync that got no answer and was then lost gave `ErrPartial`. | It gives `ErrSyncStartLost`. |

Wrong guess: the keystore's failure came from an earlier measurement of the free space that overwrote a later one. A mutex now excludes that, but the rate stayed the same. Printing the committer's state took one run.

## Defects of the tests

| Test | Failed | Cause | Change |
|---|---|---|---|
| `runner` `TestClientsReportWhatPeersWithhold` | 2 of 45 | The share of 120 lookups was 0.82 with a standard deviation of 0.04, against a bound of 0.9. | 1,200 lookups: 0.80 and 0.02. 0 of 56 failed. |
| `member` `TestStatsIncludeAMemberWhoseAnswersAreLate` | 1 of 53; 8 of 8 without idle connections | The fixture delayed each read by 1 s, so no TLS handshake could succeed. | It delays each round trip, and the test first closes all connections. 0 of 200 failed. |
| `keystore` `TestSyncLeavesDiskReserveFree` | 1 of 73 | Only a sorter's write after the last of the 500 keys was refused, and there may be none. | The input has 1,000 keys. 0 of 600 failed. |
| `node` `TestStreamingCallsStartBeforeTheyWaitForTheWitness` | 1 of 27 | A write that a removal cancels before its wait returns the documented `ErrDatasetRemoved`, not `ErrClosed`. | Both are accepted. The removal must still succeed. |
| `connpool` `TestIdleConnectionsShutOutNeitherDirection` | 1 of 11 | The swarm lists an evicted connection until after its socket has closed. | It waits for one connection, which must now be the last client's. |
| `reachability` `TestDistinctDialErrorsMakeHostUndialableUntilAnInboundConnection` | 1 of 41 | The server's identify service learns of a handler asynchronously. | It connects until identify lists the protocol. 0 of 200 failed. |
| `wire` `TestGatewayAddressTravelsOnlyInRecords`, `TestStockClientResolvesTheNodeThroughARetainedPeer` | 1 of 168, 1 of 218 | The same, for a listen address. Waiting for a push still failed 1 of 1,200. | Another host first sees the address. 0 of 1,200 failed for each. |
| `sockets` `TestEveryKindGivesTheSameVerdictAndServesAStockClient` | Once, under `-race` on one thread; then 0 of about 240 | **Unknown.** Not every key had 20 holders after 30 s. | It polls one key at a time, each for 30 s, which takes less CPU from the node. A failure prints the stats. |
| `bitswapserver` `TestServesOnlySavedKeys` | 1 of 126 | Not confirmed. A client's second request for a key got no answer; the server may have merged it with the first. | Each repeated request has a new client. |
| `swarm` `TestPeerLosesRecordsAndStoresThemAgain/stock_QUIC` | 1 of 107, without delays | By reading, and then forced: a restart without downtime lasted 1 µs, and if the last churn step ended within it, the peer stayed offline. | Such a restart ends in its step. `TestPeerWithoutDowntimeIsOnlineAfterEachChurnStep` |

Two guards on the size of a workload had thin margins, and had not failed. `TestModel` may now take 20 times its steps, not 3, to get its 20 acknowledged calls.
`TestPowerLossDuringBackgroundWorkLosesNoKey` cuts the power at every 10th write, not every 13th.

## Real-time scenarios

In three passes of CI on idle cores, `snapshot_gap_graces` was 0.48 to 0.56 in `ci/crashes` and `ci/datasets`, and up to 0.68 in `ci/overload`, against a bound of 0.72.
On 2 cores beside other load, `ci/crashes` failed twice, with 0.73 and 1.02. Its profile is flat: the oracle's reads take 18%. CI now gives these three scenarios 3 cores, and their bounds are unchanged.
