# A review of the checks that changed since commit 0872ced

**Judged by** a model that wrote none of these changes. It read the diffs, and ran only what the table calls a rerun.
Expected failures that merely became assertions are omitted. No scenario file and nothing in `.ci` was altered or deleted.

| Check | Verdict | Does the reason hold? |
|---|---|---|
| `TestRepeatedResendKeepsTheFloor`, removed | Weaker | Yes: a rerun had 10 holders without any resend, so it could not pass. But its replacements check the choice of method and one resend; none counts holders under repeated resends |
| PEER-4's backlog case | Weaker | Yes, since the promise is "at its next renewal". The new test forces the renewal, and has no deadline. In a rerun the old case kept all 100 records for two intervals, and a backlog of 200 s kept them past an interval of 110 s |
| PLAN-23's test | Weaker input, stricter deadline; undone with its fix | Yes: the old input equals a partition. But the model reports every stopped peer as disconnected, which `internal/wire` does not. |
| `TestServersAcceptRedials` | Weaker; undone | Yes. Failures before the first record are ignored, and a redial has 6.8 s, not 1.4 s. A refused redial still fails it |
| QUIC byte comparison | Weaker; undone | Yes, and the upper bound equals the old one. The lower bound refers to the cheapest connection, and the test samples until it passes or times out |
| `restartNode` in `roles_test.go` | Weaker: 3 minutes, not 1 | Yes for the new test, whose node waits 45 s. The older tests share the timeout without needing it |
| `TestAddrsRevertedAfterACrashAreSent` | Stricter | Yes: the engine orders checkpoints and records. It has exact counts and the worst crash point; the control with a clean stop is gone |
| `TestConcurrentPutsShareAnFsync` | As strict for the log | Yes. It admits exactly one more fsync for each group, which is the recorded cost of KB5 |
| `TestStalledDatasetUploadsYieldToOtherCalls` | As strict | Yes: no order of eviction is promised. It now bounds the time and checks every upload. The call that waits for a permit became a replacement too, which CALL-19 did not require |
| Identity CIDs in the simulator | As strict | Yes: they leave P1, and a saved one now fails P5 |
| `suite --expect-failure` | Stricter: those cases ran nowhere | Yes. A pattern bounds the kind of failure and not its count, so a known bug can grow unnoticed. Seeds 1298, 2433 and 10790 left CI again, because their verdicts have varied |
| The unadjusted share under overload | Stricter | Yes: an exception is gone |
| The identify tests' server | As strict | Yes: only the limits of the test's own server changed |
| The engine's `transfer_test.go` | As strict | Yes: a stub for the addresses that `sendChunk` now reads |
| Fixtures of ownership, replica, the planner and the plugin | As strict | Yes: new faults are opt-in, and the assertions are unchanged |
| The peer table's fixture | As strict | Yes: with one address for all peers, PLAN-40's rule would hide false referrals. The planner's model still has one address; its transcripts also passed a rerun with distinct ones |
| KUBO-10's expected failure | Inverted | Yes: passing it would announce keys that were denied after the backup. Tests of the plugin cover the bug |
| `TestPluginNamesDamagedFileAndStartsAfterRepair` | As strict | Yes: it deletes the copy of the denials, and a new test covers the other case |
| BUCKET-13's test | As strict | Yes: the old case remains an expected failure |
| Tests of KB28, KUBO-6, OWNER-23 and BUCKET-22 | Stricter | Yes: exact delays, more codecs, behaviour instead of a constant, and more faults |

## The second review

**Judged by** another model that wrote none of these changes, against commit 8a274e8. It wrote the replacements below, and nobody else has checked those.

| Check | Verdict | Action |
|---|---|---|
| `TestRepeatedResendKeepsTheFloor` | Weaker: its removal hid two bugs | It is back, through `Resend` and in virtual time. [PLAN-50](../planning/plan-50-repeated-resends-starve-keys.md) is fixed; the original peers show [PLAN-51](../planning/plan-51-slow-peers-read-as-congestion.md) |
| PEER-4's backlog case | Weaker | The original is an expected failure. A sustainable backlog must meet the same deadline, and did by at least 15 s in 10 runs |
| `restartNode` | Weaker | The older test has 1 minute again |
| The restart at a mass departure | Weaker | `virtual/restart-at-mass-departure` has both faults and every promise, but no witness. On sockets the test still judges only the recovery. Its misses of the floor were not traced; the 45 s of OWNER-23 leave a node 27 s of that window |
| 102 reads for a CAR v2 file | Weaker, and necessary | Kept. Only a block's header shows that the index omits no block (KB3), and 100 headers 64 KiB apart cannot be read in 10 reads within the unchanged bound on bytes |
| The replica fixture follows again after `ErrCorrupt` | Weaker | Only the model with storage faults does so now |
| One minute for the first read | The behaviour changed | Kept. A node without a lease now stays silent, which `TestOldDiskIsSilentUntilConclusiveRead` requires for an hour. The old bound contradicts P8 |
| The reversed assertion of KB14 | Correct | Kept. The same test admits a call in that state, so the old assertion required a false report. The backlog is still asserted |
| P2 on 15 to 19 peers | A weaker promise | Restored. KB39 is a known issue |
| The limits on the data directory, datasets and slow peers | As strict | They describe `--bucket`, `--identity-file`, `held` and the estimator, and except no call from a promise |
| P5 on a daemon that restarts offline | A weaker promise | Kept as the cost of KB1: such a daemon cannot know that its disk is current |
| The acknowledgement of disk faults | Correct; no check changed | It has two tests now, which fail without it. An older `--node-executable` sends none, so its disk faults time out |
| Lines removed from `daemon/bucket_test.go`, `httpapi/server_test.go`, `planner/model_test.go`, `runbookhost_test.go` and `plugin_takedown_test.go` | As strict | No assertion went: they add listen addresses, a read token, a dial delay, a path and a page, and change a comment |

Each of these failed when its fix was reverted: the tests of PLAN-31, PLAN-32 (both), PLAN-40, OWNER-25 (both) and OWNER-26.
`TestOnlyAPublishingNodeSkipsFailedPeers` failed both when no node skips and when every node does.

The fifteen contradictions between the documents of commit 8a274e8 were looked up again, and none remains.

## The third review

**Judged by** a model that wrote none of these changes, against commit 8809536. They include the second review's replacements.

| Check | Verdict | Reason |
|---|---|---|
| `seed-10536` | Weaker | It left CI when its expected failure stopped failing. Nothing checks that seed now, and KB31 has no test |
| The race step's Go 1.27.3 | As strict for the code | The same tests and flags, but no longer on the runtime of the releases |
| `restartNode`; the replica fixture | Stricter | The older test has 1 minute again, and only the model with storage faults tolerates `ErrCorrupt` |
| BUCKET-26's and PLAN-36's tests | Stricter | Expected failures became assertions, on the same input |
| P2 in small networks | Stricter | The exception for 15 to 19 peers is gone; `open/small-network-joins` shows that as a bug |
| `TestCARFileIsReadBySeeking` | As strict | Both formats keep the bound of 102 reads |
| The capacity in `directoryFixture` | As strict | It exempts only `SavedOnly`, which adds no key |
| The fixtures of ownership, `apitest` and `sim/node`; `BenchmarkCompaction` | As strict | The defaults and the assertions are unchanged |

## Changes after commit b14a30d

A model that wrote none of them read each.

| Change | Verdict |
|---|---|
| `TestRolesAccountForExternalFaults` no longer runs in parallel | The same assertions, under less contention, which is arguably a change of its timing |
| KB12's expected failure uses the planner's model | The same limits, but narrower: it omits the engine and the simulator |
| `TestCoverageCountsPeersOfAMissingIPFamily` | Stricter at the boundary. Slightly weaker in that the node, not the servers, gives the holder count |
| `open/small-network-joins` has six times the snapshots | Stricter |
| Seed 10589 must pass | Stricter. It ends as `overload` |
| `TestReleaseRunbooks`, `TestRestoredKeystoreIsStaleIfItLacksCommitsOfItsOwnWitness` | Stricter |

## Changes after commit 0517994

**Model-checked** by a model that wrote none of them, up to "Run the scenario of a lost ledger as one that passes". It wrote the two changes in bold and the copies of CALL-8 and PEER-2, and nobody else has checked those.
The last two sections cover the tests of the queue and the estimator, and other assertions that this table does not name.

| Change | Verdict | Reason |
|---|---|---|
| `TestDefaultAPIRefusesAnotherUser` | Stricter, but skipped without root | Its sockets belong to another user, and it fails when the check of the user is removed. **It now calls five more routes.** `/v1/limits` and the cluster's routes are not among them |
| KB17's test | Stricter | It requires the exact saved keys. The old assertion, a listing without an error, would have allowed the removal of the damaged pin's keys |
| `TestPluginKeepsKeysOfIntactPins` | Weaker | The new count is right, but the damaged and the unpinned file had the same size, so removing the wrong one passed. **It now unpins two files** |
| KUBO-35's tests | As strict | The old input must list completely. The other test now deletes the blocked node, and requires the error |
| OWNER-35's tests | As strict on the owner, stricter on the drill | The second one stubs `LacksEntry`, so it omits the comparison with a real log |
| `TestTakeOverSendsNothingWhileThePreviousOwnerMaySend` | As strict, for a changed mechanism | It replaces OWNER-41's expected failure and the test of the second discard. It checks that the ledger is discarded and nothing is sent, and infers that no key reads as findable |
| OWNER-45's and KB20's tests | Stricter | Expected failures became assertions, on the same input |
| `TestUnconditionalStagedWritesAreNotUsed` | As strict | Its size exceeds every threshold. It fails when the probe ignores an overwrite |
| 18 test names that are gone | Nothing unchecked | Eight are renamed with the same assertions, and `TestLookUpMatchesModel` also scans. Three are in the rows above. Six went with the Bloom filters; `TestDamageNeverExcludesSavedKey` covers restarts and damage of their successor. |
| Makefile and scenarios | Stricter | No bound changed and no seed left. `low-cap-slow-link`, `many-discarding-peers` and the new `lost-ledger` must pass. The new scenarios directly in `scenarios/` run in no suite |
| `.ci` | As strict | The same steps in parallel, and one for the cluster. The real-time steps have their own cores, but share the machine with `virtual-large` |
| The oracle and the verdict | Stricter | `due_after` can only shorten the grace, and an unreached milestone fails the run |
| `docs/promises.md` | P5 is weaker | It excepts the new limit on the records per peer, which the changelog lists |

What remains of KB17, OWNER-35, OWNER-41, OWNER-45 and PLAN-36 is listed in the known issues, and has no expected failure any more.

Three regression scripts stopped in their set-up or on a new check. Each adapted copy passes, and fails at commit 8a274e8.

| Script | Cause | Adapted copy |
|---|---|---|
| CALL-1 | A dataset write of up to 100 keys no longer waits for a backlog, so it ended before its interrupt | 200 keys instead of 20 |
| CALL-8 | A replacement saved no key before its input ended. The script passes unchanged since "Stream a replacement that outgrows a small dataset" | It stalls the replacement of 5,000 keys, which is sorted first, and also requires that no key stays |
| PEER-2 | `verify --fetch` requires CORS | Its gateway sends the header |

## Checks that changed with the keystore's rewrite

Model-checked by a tester who wrote none of them.

| Check | Verdict |
|---|---|
| `replaceAcrossFlush`, `TestDamagedOrMissingFiltersChangeNoResult`, `TestScanYieldsBetweenSparsePages` | As strict. Each fails with its mechanism disabled |
| `TestRemovalCancelsEarlierWrites`, `TestInputIsReadAtMostOneBatchAhead`, `TestBadSectorDoesNotStopFlushes` | As strict or stricter, by reading |
| The script of STORE-2 | Its set-up expects the dataset's name in one table, and it is now in two. A copy that damages either is as strict |
| `TestDamagedBlockCostsOnlyItsKeys` | **Slightly weaker.** In the compaction case the forced flush ran the salvage itself. Since restored: nothing is forced, no damage is listed before the periodic merge, and that merge must find it |
| `TestOwnerWithFailingDiskGivesUpLease` | **Weaker.** It now fails writes too, because a promoted store creates no file. An idle owner that only cannot create files kept its lease. Since restored: the owner creates a file at each check, and the test fails creations and writes separately |

## The remaining changes up to commit 57bfdd9

Model-checked by a model that wrote none of them. It wrote the changes in bold, here and in the next section, and nobody else has checked those.

| Check | Verdict | Reason |
|---|---|---|
| The replica's `TestModel` | Weaker on progress | A run may take three times the steps to reach its 20 acknowledged keys. The safety assertions are unchanged, and there are more variants |
| `TestFindableChanceFallsWithChurnAndRisesWithMargin` | Weaker | A comparison with random churn within 0.06 replaced it, which does not imply monotonicity. **It is back** |
| `TestRaisedLimitVoidsOnlyItsOwnMeasurement` | Slightly weaker | Within 1% instead of exact, on a modelled link and with twice the cases |
| A key's holders in P2, from 32 to 64 | A changed mechanism | It bounds the effort against discarding peers. P2 covers more networks, at up to twice the records there |
| The queue's tests; `deficit_test.go` | A changed mechanism | Values replaced ranks and deficits. Starvation must end in half the time, and the catch-up keeps its bounds over half the steps. The order, the pace and the shares of connections still have tests |
| The estimator's other tests | As strict | The same tolerances, and new cases |
| `TestSlowPollsPauseButCannotStarveBackgroundWork` | A changed mechanism | A pause now needs frequent calls. `TestRareCallsDoNotPauseForSlowPolls` covers the old input |
| The replica's fixture | A deleted mechanism | `Acquire` returns an open keystore, so the second open, which alone failed on `ErrCorrupt`, is gone |
| `TestRestartTrustsOnlyItsOwnValidLedger` | As strict | It waits for an old key first. A ledger that is wrongly trusted still gives 1 record instead of 101 |
| The ownership fixtures and tests | As strict | Renamed calls. Each ignored result of `Wait` precedes an assertion of the state |
| The ephemeral key's test, `TestDipFailsUnlessSuspended`, the failover checker | Stricter | No state at all, two more fields, and an option to read every key back |
| PLAN-36's and PLAN-45's tests | Stricter | Expected failures became assertions on the same input, and PLAN-45's require 20 holders instead of 15 |

## Changes after commit 57bfdd9

Model-checked by the same model, up to "Count the second key that failed P2 at full size".

| Check | Verdict | Reason |
|---|---|---|
| `demo --members` | Weaker | The lost member excused nothing. The oracle now excuses a cluster's failed and refused calls until 5 s after the lease, and a refused call may have an effect, as C4 says. **The demo allows no failed key and no refused provide** |
| `cluster-scale.yaml`, which is new and outside CI | Weaker than its first version | Half the keys, a third of the burst, the member lost at 10,000 keys/s instead of 400,000, and no milestone of 99.9% findable. The bounds are unchanged, and the known issues list the misses |
| P5 | Weaker | It excepts a cluster's room for a lost member (C2), and assumes 5% churn in a node's first grace |
| `TestMinIOIngest` | Weaker | It reads back 2 keys of each call of 100, not all. It is a measurement outside CI, and the reads would count in its CPU time |
| The transcript `bad_peers.txt` | Weaker as written | 18 holders after 2 minutes, not 20. In a rerun with 16 seeds the old planner had 17 to 20 and the new one 18 to 20, so it is no regression |
| `TestDatasetCallsWaitForTheImportOfAnAdoptedNode`, removed | Weaker | The import now precedes the shard's term, but no test made a call during it. **It is back, with a real member whose import is blocked** |
| `TestDepartureAlarmSeparatesAMassDepartureFromChurn` | Weaker | 500,000 visits without a false alarm. **It has 3 million again** |
| `TestLookUpAndScanMatchModel`, `TestLookUpReadsNewerTablesOnlyWhereNeeded` | Weaker | 30,000 rows. **They have 80,000 and 300,000 again** |
| `TestRepairReportsLostTableWithEqualCounts` | Weaker | A damaged block replaced the damaged footer. **It has both, and the footer must cost no key** |
| Pebble's tables: `TestCompactionClosesTheTablesOfLookups` and `BenchmarkCompaction` (removed), the tests of background work, bad sectors, the format, staged generations, sparse pages, the compacted copy and the filters, `BenchmarkPartitionModel` | A changed mechanism | The bounds are unchanged. Any flush now raises the format, as the changelog says. The benchmark no longer syncs its log |
| The journal's tests of pruning and of two removals | A deleted mechanism | Home shards replaced it. What remains of CLUSTER-5 is an expected failure |
| The order of repairs and their values, `repair.txt`, `TestEmptyDiskWaitsForSeeding`, `TestPlanAgreesWithRunningNode`, the reference of the capacity ratios | A changed mechanism | The order changed, uploads are concurrent, identify names the gateway, and a node may keep 19 holders. No scenario bounds those ratios |
| The tests of CLUSTER-1, CLUSTER-6 and CLUSTER-7 | Stricter | They are assertions on real keystores. The sync's tests add a remove; its failover lasts 14 s instead of 5 s, because a shorter one no longer fails the sync |
| The models of datasets, denials and the replica; the tests of adoption, MinIO faults, bucket syncs, exports, flags, banners, alerts, the old backlog, a damaged block and a failing disk | Stricter | More faults, cases or assertions |
| `seed-3405`, `capacity-on-a-link`, `frequent-priority-calls`, `downtime-30h`, `half-of-the-peers-depart`, `gateway-old-servers` | Stricter | The first five must pass in CI, with unchanged bounds. The last has four times the lookups |
| P6, C1, C5, C8, and P4 for each member in the oracle | Stricter | Exceptions are gone, or conditions were added |
| `.ci`, the Makefile's order, the suite's output, the record store, the cluster's stats in `TestCommandsWorkAtAnyMemberThroughDrainsStopsAndLosses`, the fixture of the assessment's test, and changed signatures | As strict | The same steps and assertions |

Four regression scripts were adapted to the new tables.

| Script | Verdict | Reason |
|---|---|---|
| `load-and-check` | Weaker | Its failure message is evaluated in every round, and sleeps for 3 s: fewer rounds fit, and the later checks see a settled node. Its five peers, and `saved_only` in the empty probe, loosen no assertion |
| `bad-sector-not-repairable` | Stricter | The sector is in the only manifest, not in an old one |
| `damage-and-check` | As strict | It omits only Pebble's options and marker files, which no longer exist |
| `damaged-block-drains-dataset` | As strict | It damages the newer of the two tables that have the name. A rerun passed with either |

## Changes after commit 7e60089

Model-checked by a model that wrote none of them, up to commit dd9cf535. No existing scenario, seed range or line of the Makefile changed.

| Check | Verdict | Reason |
|---|---|---|
| `.ci/without-steal` | **Weaker** | No bound changed, and a run counts if it has ended or printed a failure before the stall. But a failure that a cancelled run has not yet printed gets a new draw, and `go test` withholds a package's output behind slower ones. A failure that ends in a long timeout is cancelled more often than a pass, and no step is judged under a stall |
| `TestCommandsWorkAtAnyMember…` | **Weaker**; not reviewed | Its first `cluster status` now has `--wait 1m`. It once showed a move just after the fixture had seen a settled cluster, which is not traced |
| The results of steps in `.ci/steps.sh`, and their order | As strict | The same steps and cores |
| `TestSlowestPeersAddToTheMeasuredTimeOfARecord` | A changed mechanism | It has 10 slow peers instead of 20, which is below the new bound on their share. The tolerance is unchanged |
| P5's rule for very slow peers | A changed mechanism | It admits more keys, and excepts no call |
| The lists of known issues under P2, P5 and P6 | Weaker as written | Each names a newly found bug |
| `TestSharedWriteBufferIsBoundedWhileFlushesAreBehind` | As strict | Its bound is less than half as many bytes, for the same write buffer |
| `TestStoresShareMemoryBudget` | A changed mechanism | The same assertions. The budget that they refer to is four times as large by default |
| The tests of CLUSTER-8 and OWNER-23 | Stricter | Expected failures became assertions. The first allows 10 commits for 600 entries, and the second also requires the wait |
| The model of denials | Stricter | Calls also accumulate while a shard has no owner |
| The permits of simulated stock servers | A changed workload | Small reads within a transfer now wait for a permit too. The oracle is unchanged |
| The report's `Metrics` type, the fixtures of members and ownership, the memory limit's test, and the cluster's profiles | As strict | The same assertions |
| `TestReadNamesInvalidLine` | Stricter | One more case |
