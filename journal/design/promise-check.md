# The independent promise check

The simulator and the product share their assumptions. A model that wrote neither listed the promises, reviewed the root
package, the keystore, the planner and the engine, and tested them with a harness of its own. The harness imports nothing from
`internal/sim` or `internal/keyspace`, and is not in this repository. [The last section](#open-findings) lists what is open.

## Method

- **Sockets, 38 scenarios.** The `keysweep serve` binary over HTTP, and in one scenario the library, with the default timeouts
  and dial rate, mostly at intervals of 20 s to 2 min. Peers are up to 250 libp2p hosts on loopback TCP that speak the stock
  protocol from their own k-buckets and record what they receive. One scenario uses 300 unmodified kad-dht servers.
- **Virtual time, 38 scenarios.** The library against the same peers, up to 500, through the harness's own
  `transport.Network`, at 20 s and at 22 h. These bypass `internal/wire` and the connection pool.
- Coverage is computed from the peers' stores by 256-bit distance, for up to 500 keys. Connections are the TCP sockets that
  appear in two consecutive scans of the daemon's `/proc/PID/fd`. Keys and peer IDs are random in every run.

## Promises and results

All figures are measured.

| Promise | Test | Result |
|---|---|---|
| P1: acknowledged provides and removes survive a crash; calls are atomic | 26 SIGKILLs under 4 writers, 6 of them at over 1.2 million keys | Held over 1,127 calls |
| A sync removes nothing before it has saved its whole input | 16 SIGKILLs timed around its end | Held |
| A provide during a sync wins | Under overload; with two syncs | Findings 1, 2 |
| A backup is a complete data directory | Restore of 1.4 million keys | Held |
| A full disk refuses keys and loses none | tmpfs with 0 bytes free, and a restart on it | Held, and so did P2. With no byte free a remove gets 500 |
| P2 under 5% hourly churn | Departed peers refuse or hang; 3 to 500 keys | Held; see the timing noise below |
| P2 with faulty peers | 25% hang, stop reading, are slow or refuse | Held |
| P2 with peers that lose records | Singly, in groups, after an absence | Findings 4, 5 |
| P2 after node faults | SIGSTOP past the TTL; SIGKILL every 3 s; an old data directory; a peer table of dead peers | Held |
| P2 one grace after an outage, a partition or a resize; an offline node accepts keys | Late bootstrap peer; partitions of 3 to 60 h; doubling and halving | Findings 7, 8, 10 |
| P2 under caps of 1, 2, 4 and 8 | With hanging peers, or inbound connections | Findings 6, 9 |
| An unmodified client finds the provider | Single keys on 300 kad-dht servers | Held, on 20 of 20 |
| P3: no later stream announces a removed key | Provides and removes racing with slow peers and SIGKILL | None of 404,214 records. Open streams stopped within 2.9 s, at a 20 s interval |
| P4: the cap | The same caps | Reached and never exceeded |
| P4: streams do not follow keys | 500 and 5,000 keys | 666 and 678 streams an interval; 920 and 711 in a second run |
| P5: a key is saved or refused, stats count refusals, removes work | Ingest beyond `--max-bandwidth` | Counts were exact. Finding 3 |

Not tested: power loss (SIGKILL keeps the page cache, so the order of syncs was only reviewed), batch peers, QUIC, clock steps,
the dial rate, `FindPeer` and the Kubo plugin.

## Findings

Each scenario failed before its fix and passed after it. Findings 1, 2, 3, 5, 7, 8 and 9 were predicted from the code.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | Data loss: a sync removed all 900 keys that had just got 200 | Under overload, a provide of saved keys succeeded through a read, which did not override the sync | 9514075, fc3beb6 |
| 2 | Data loss: a sync removed a key provided during its call | A sync that waited for another recorded no overrides | 9514075 |
| 3 | A permanent 429 for 967 saved keys and 1 new one, at a capacity of 1,450 | Admission counted saved keys as new | fc3beb6 |
| 4 | With 5% of peers an hour restarting empty, 171 of 176 snapshots failed, for up to half of the keys | One resend per interval, also after a proven loss | c79dcbf |
| 5 | With 3 keys, after half of the peers returned empty, a key was unfindable for 19 h | A returned peer became a candidate, and a candidate with a complete ledger was never visited | c79dcbf |
| 6 | With one session, 5 hanging peers and a 20 s interval, no record in 11 intervals | Late visits and retries held the session for the full timeout | c79dcbf |
| 7 | Offline permanently after a restart during an outage, with the bootstrap peer down and 15 known peers live | Peers restored as failed were never canaries | c79dcbf |
| 8 | After 60 h in which only the bootstrap peer was reachable, no key was findable 68 h later | That peer became untrusted, so the peers that it named were never retried | 8111843 |
| 9 | With one session, a 150 ms round trip and a 20 s interval, no record was sent | The fix of 6 cancelled every canary before it could answer | 261c9cc |
| 10 | At a 20 s interval, recovery from an outage with hanging peers took up to 6.8 s; the grace is 1.8 s | Canaries still waited for their timeout after the outage | 261c9cc |

The review found no defect in the commit log, flushes or recovery.

## Timing noise and wrong guesses

At a 20 s interval a probe period is 0.43 s. With a load average of 36 to 94 on 8 cores, the harness's own timers ran 0.2 to
1 s late, and the socket scenarios for churn (two), overload, resize and outage failed P2 in most of three runs, down to 6
holders. The virtual-time scenarios were added to separate this from defects: their equivalents pass, while findings 4, 6 and
10 reproduced. The worst of the five, churn with hanging peers, passed on sockets with at least 19 holders in a run whose
timers were at most 41 ms late.

Two failures led to corrections of the harness, with the limits unchanged. It subtracted a listener that it had not counted,
and so reported a peak of 0 connections. Its slow peers slept once per record, so their rate fell with the machine's load; they
now follow a deadline. One virtual scenario passed at 1,000 peers and was then cut to 400 for its run time.

## The repeat after the last fixes

A second model, which had written no part of the product, reviewed the changes from 353361d to e99d404 and ran the harness
again after each fix. The socket scenarios that depend on timing ran on an otherwise idle machine with 8 cores; in the last run
their timers were at most 65 ms late. That model drafted parts of the fixes of findings 11 and 12, so its check of those is
less independent. All figures are measured.

| Commit | Of the 76 scenarios above | Failure |
|---|---|---|
| 006dd40 | 76 passed | |
| 4987e66 | 75 passed | Finding 12 |
| 9aef33f | 74 passed | Findings 12 and 13 |
| ece10bf | 76 passed | Finding 13 is intermittent and not fixed |
| e99d404, a refactoring | The 38 virtual and 3 socket scenarios were run, and passed | |

At ece10bf, P1 held over 26 SIGKILLs and 6,400 acknowledged calls, and P3 over 536,814 records. The added scenarios gave:

| Test | Result at ece10bf |
|---|---|
| Dial rate: TCP accepts at 300 peers in any second, also after SIGSTOP | Peaks of 5, 47 and 186 at limits of 5, 50 and 200 |
| 30 `keysweep peer` processes, read by `GET_PROVIDERS`; SIGKILL of 24, 16 of which lose their records, then of the announcer | 20 holders for each of 100 sampled keys, in 7 snapshots. No record of 100 removed keys after interval + grace |
| The ledger after 10 h of backlog with 4 restarts, at 2, 16 and 480 sessions | All 20,200 keys on 20 of 20 peers |
| P2 for old keys under churn, with calls of 200 keys up to the capacity | Held in 12 runs, with at least 16 holders |
| The same with one call of 15,000 keys | Held in 8 of 9 runs: finding 11 |

### Finding 11: one large call makes old keys unfindable (fixed in 337e8c0)

Admission does not count a call's own keys in the backlog, so it accepted one that needed 5.4 h of the bandwidth limit. Each
repair then carried the new keys too, and shared the bandwidth with 32 transfers of them. The scenario runs in virtual time, with
200 peers, 5% hourly churn and 400 snapshots of 1,000 old keys over 13 h. Calls that needed 0.9 h and 1.8 h passed in 6 of 6 runs.

| Variant, at 480 sessions | Failed runs | Worst unfindable samples of 400,000 | Fewest holders |
|---|---|---|---|
| 353361d | 3 of 3 | 57,178 | 8 |
| ac6f535, the base of the next six | 3 of 3 | 12,475 | 9 |
| Slow transfers yield to repair (the first guess) | 3 of 3 | 30,094 | 7 |
| A: no transfer counts as slow | 3 of 3 | 6,127 | 12 |
| B: a floor of 4 transfers of new keys | 4 of 6 | 1,121 | 13 |
| C: a repair omits the keys that most holders lack | 1 of 3 | 1,380 | 14 |
| A and B | 0 of 3 | 0 | 16 |
| B and C | 0 of 3 | 0 | 16 |
| The fix (36f2d1b, 9aef33f) | 0 of 9 | 0 | 15 |
| The fix, at 2 sessions | 3 of 6 | 135 | 14 |
| The fix, with a transport that reports no bandwidth waiters | 2 of 3 | 3,095 | 11 |

The fix reads `Usage.BandwidthWaiters`, so the harness's transport now reports it, as the product's does. The last row is the
unchanged transport, and models a saturated link without `--max-bandwidth`. The last two rows remained limits of P2 until 337e8c0.

### Finding 12: renewals delay missing records on slow peers (fixed)

With a third of the peers slow and constant removes, each slot cancelled their transfers. These sent missing and due records
together in keyspace order, so keys stayed unfindable for up to 31 h, with as few as 11 holders. The scenario failed in 4 of 14
runs at 9aef33f; the first check's three runs had passed. With missing records first (ece10bf), 12 of 12 runs passed, and the
last unfindable snapshot was at 16 h.

### Finding 13: recovery from a mass return can exceed the grace (fixed in 0d3fc0e)

With 2 keys, after 60% of 60 peers returned empty, a key had 6 holders one grace later and was findable at 1.13 graces. This
happened in 1 of 4 socket runs. In virtual time none of 1,156 runs failed, but the slowest was still unfindable at 0.87 graces.
The retry budget is the probable cause: 24 of 60 runs needed over an eighth of the grace, and none of 60 did with 5 retry tokens
per dial instead of 0.18. That setting would remove the bound on the share of retries.

### Reviews

- b74aaed loosened a limit of the simulator: the allowed gap between snapshots grew from the snapshot period plus the lag limit,
  0.35 to 0.72 graces, to 1. The limits of e99d404 are as strict as the original ones.
- Not reproduced: a transfer of new keys that turns out to hold no record still marks the node's changed addresses as delivered
  to that peer. The next record corrects this, at the latest in the next slot.

## The check of b5a8a40

A third model, which wrote no part of the product, ran the unchanged harness. All figures are measured.

**All 80 scenarios passed in their one run**: the 76 above, the three for the dial rate and the one with batch peers. The 42
socket scenarios ran 14 at a time on 8 cores, and the last four shared them with 12 repeats for finding 13. Timers were at most
85 ms late, except in the SIGKILL test at 1.4 million keys (534 ms). P1 held over 26 SIGKILLs and 9,996 acknowledged calls, and
P3 over 515,617 records. The burst scenarios of finding 11 are not among the 80.

### Finding 13 is fixed

0d3fc0e refunds the cost of a successful retry. Snapshots are an eighth of the grace apart, starting when the peers return. The
table counts runs by their last snapshot with an unfindable key. No run failed.

| Commit | Runs | At the return | 1/8 grace | 2/8 grace |
|---|---|---|---|---|
| d14d499, before the fix, virtual time | 60 | 29 | 28 | 3 |
| b5a8a40, virtual time | 600 | 600 | 0 | 0 |
| b5a8a40, sockets | 13 | 8 | 5 | 0 |

### Finding 11 was not fixed at 2 sessions

0d3fc0e also limits each class to one of two sessions. The failure rate, 2 of 9 runs, is not distinguishable from the earlier
3 of 6, and the worst run is worse. The cause was not isolated. 337e8c0 fixed it.

| Calls | Sessions | Failed runs | Unfindable samples of 400,000 | Fewest holders |
|---|---|---|---|---|
| One of 15,000 keys | 2 | 2 of 9 | 680 and 134 | 12 |
| One of 15,000 keys | 16 and 480 | 0 of 6 | 0 | 15 |
| 200 keys each, up to the capacity | 2 | 0 of 3 | 0 | 18 |

### The oracle change in 11633ce is correct

With half batch peers, `ci/crashes` reported one key with 11 holders in one snapshot, while the other 1,723 due keys had 20. The
oracle collected the calls and then read the stores. It therefore required P2 of a key that was removed in between, and that batch
peers had correctly deleted. It now collects the calls again after the read.

An instrumented copy applied both rules to the same snapshots of `ci/crashes`, in one run per row. The counts are samples of due
keys below 15 holders, and include the snapshots in which a restart suspends P2.

| Injected condition | Batch peers | Old rule | New rule |
|---|---|---|---|
| The read of the stores starts 700 ms late | Half | 13, all removed; 7 with 11 holders | 0 |
| The same | None | 0 | 0 |
| 6 of 20 records are hidden for a sixteenth of the due keys | Half | 7,987 | 7,927, and P2 fails |
| Calls reach the oracle 700 ms after they return | Half | 18 | 1 |

- The new rule is as strict for every key that stays saved: the quorum, the deadlines and the limits are unchanged. Of the 60
  samples that it omits in the third row, 56 were removed, 3 were removed and provided again, and 1 had become uncertain.
- The original report names no key, so its cause is inferred from this reproduction and not proven.
- A false failure remains possible. `ReadCalls` returns only finished calls, so the oracle misses a remove that has committed and
  not yet returned. The last row models this; its one sample was not traced to a call. This race cannot hide a violation.
- A passing rerun of `ci/crashes` is weak evidence here. Its kills suspend P2 from 3 h to 44 h, so the original run judged due
  keys concurrently with removes in only two snapshots.

## The check of 386e17f

A fourth model, which wrote no part of the product, reviewed the changes since 7b72cc2. The earlier harness was lost, so it built
a new one under the same rules. All figures are measured, with random keys and peer IDs.

**P1, P3, P4 and P5 held in all 390 runs of 322 scenarios. P2 failed in 39**, each with a saturated link, slow peers or one session.
Finding 11 is fixed. Findings 19 and 22 to 26 [remained](#findings-that-remained-at-441018f).

### Method

- **Sockets:** the daemon against up to 200 libp2p hosts, at intervals of 60 s and 4 min, 8 scenarios at a time on 8 otherwise idle cores.
  Timers were at most 106 ms late.
- **Virtual time:** the library, mostly against 200 peers at 22 h. A restart drops unsynced writes.
- Keys become due by the simulator's rule, so new keys are judged too. A clock step suspends nothing; an outage suspends P2
  for one grace.
- The *large call* is that of finding 11: 15,000 keys after 1,000, at 1,500 bytes/s and 5% hourly churn. Together they are 77% of
  the capacity. The rate is either `MaxBandwidth` or a link unknown to the node, at 2, 16 or 480 sessions. Two more variants have
  800 peers, or half batch peers.

Not tested: QUIC, `FindPeer`, a full disk, unmodified kad-dht servers, the batch protocol on sockets and the Kubo plugin.

### Results

| Scenarios | Runs | Failed | Findings |
|---|---|---|---|
| Sockets: SIGKILL, SIGSTOP, an old directory, an upgrade from 7b72cc2, syncs, racing removes, caps, overload, faulty peers, the large call | 31 | 1 | 23 |
| Most of those in virtual time, also at short intervals | 39 | 0 | |
| The large call | 56 | 0 | |
| A first announcement of that size; a large call inside one prefix | 16 | 0 | |
| Ingest beyond the capacity for 2 to 7 days | 24 | 0 | |
| The large call with restarts, removes, address changes, clock steps, outages, partitions, resizes or faulty peers | 156 | 11 | 19 (5 runs), 22 (2), 24 (2), 25 (2) |
| The last four rows on 45 peers | 23 | 4 | 24 (1), 25 (2), and a run in which 11% of the peers lost their records each hour |
| The same on an unlimited link, with peers that take 1 s a record | 22 | 4 | 26 |
| The same at 4 s a record | 23 | 19 | 26 |

The table omits 8 repeats for finding 24, of which 2 failed, and one run at 1 s a record that was failing P2 when it was stopped.
P1 held over 40 SIGKILLs and 20 power losses under 4
writers, with 33,222 acknowledged calls and up to 2.3 million keys.

### Finding 11

| Limit | Sessions | Failed at 7b72cc2 | Fewest holders | Failed at 386e17f | Fewest holders |
|---|---|---|---|---|---|
| `MaxBandwidth` | 2 | 2 of 12 | 13 | 0 of 13 | 16 |
| `MaxBandwidth` | 16 and 480 | 0 of 24 | 15 | 0 of 26 | 16 |
| The link | 480 | 9 of 12 | 12 | 0 of 13 | 16 |
| The link, on sockets | Cap of 480 | 1 of 1 | 11 | 0 of 1 | 17 |

The first row alone has too few runs to prove a change.

### Fixed findings

| | Symptom | Cause | Fix |
|---|---|---|---|
| 14 | During a backlog, 91 of 200 peers had the old address one grace after a change | By the code: a transfer without a record counted as delivering it | 337e8c0 |
| 15 | During a backlog, old keys were unfindable for 7 h after a doubling and 3 h after a partition | Not isolated | 337e8c0 |
| 16 | During a backlog, a clock step of +5 h left old keys with 14 holders | Not isolated | 337e8c0 |
| 17 | Without `MaxBandwidth`, 109,400 keys were accepted on a link that sustains 21,000 | No measured capacity. The first fix missed slow ingest (49,840 keys) and admitted more whenever its estimate expired | 4cb15b5, d66c1e7 |
| 18 | With slow peers, 15,000 keys took 20 h instead of 3.4 h, and now take about 1 h | A regression of the release window: ingest yielded to repairs that it did not delay | 6c465f1 |
| 20 | After a clock step of -20 h or +50 h, as few as 9 holders for up to 6 h | The ledger was dropped, so repairs waited behind resends | 6c465f1; see also 24 |
| 21 | At a 60 s interval, recovery from a partition exceeded the grace in 8 of 10 runs; 0 of 30 after the fix | Peers that had joined during the partition were retried late | d66c1e7, d427bcc |

### Reviews

The review found no defect in the priority scheduler, the combined small puts or the filter rebuild. The simulator's quorum,
deadlines, suspensions and limits are unchanged, and its verdicts are as strict as at 7b72cc2.

- 9567d86 let a run pass with nodes whose saved keys were not checked. 2a9ad84 restored the failure.
- f1b840f added a sweep verdict to the store benchmark, but doubled its delivery timeout. da1f175 restored that.
- `virtual/slow-link` was cut from 1,000 peers to 200. The original passed at afe7b2a.
- `fleet-batch` has twice the peers, four times the keys and more judged hours, at half the compression. Its results are not
  comparable with the earlier ones.
- Newcomers now avoid busy swarm processes. That changes no rule, but it makes fewer of them slow.

Four errors of the harness were corrected, with the limits unchanged: a restore that it never applied, a panic with one peer, and
two durations that it did not scale at short intervals.

## The check of 441018f

A fifth model, which wrote no part of the product, ran the previous harness unchanged: all 323 scenarios once, and 69 repeats for
findings 11, 21 and 24. All figures are measured, and every run count was fixed in advance.

**P1, P3, P4 and P5 held in all 392 runs. P2 failed in 39**, and one more run failed only the convergence check.
Findings 11 and 21 stay fixed. Finding 24 is rarer but not fixed. Finding 27 is new, and is also present at 386e17f.

| Scenarios | Runs | Failed | Findings |
|---|---|---|---|
| Sockets | 31 | 1 | 23 |
| Most of those in virtual time, also at short intervals | 58 | 0 | |
| Large calls, with and without faults, and ingest beyond the capacity | 223 | 7 | 19 (4 runs), 22 (2), 24 (1) |
| The same on 45 peers | 34 | 7 | 19 (1), 24 (2), 25 or 27 (3), and the run in which peers lose their records |
| The same on an unlimited link, with peers that take 1 s a record | 23 | 5 | 26 (4), convergence (1) |
| The same at 4 s a record | 23 | 20 | 26 |

Failures are assigned to findings by scenario and symptom, without traces. The run that was stopped in the previous check, a week
of ingest at 1 s a record, ended with 19% of its samples unfindable and as few as 5 holders. On sockets, timers were at most 77 ms
late, except in the two SIGKILL tests of P1 (188 and 880 ms).

### Comparison with 386e17f

Finding 11 passed 16 of 16 runs, and finding 21 passed 20 of 20. Finding 24 passed 48 of 48, excluding the variants at 4 s a record
and the first two rows below. The runs in the table are additional, except those of 441018f in these two rows. The last five rows
repeat the scenarios that passed the previous check and failed this one, or failed in a new way, except those at 4 s a record.

| Scenario | Runs per commit | Failed at 386e17f | Failed at 441018f |
|---|---|---|---|
| 24: 12 h offline, half batch peers | 12 | 6 | 1 |
| 24: 12 h offline, 45 peers | 12 | 4 | 2 |
| 21: a partition at a 60 s interval | 100 | 0 | 0 |
| The same, with round trips raised from 40–170 ms to 200–300 ms | 60 | 0 | 0 |
| 27: ingest beyond the capacity on 45 peers, two scenarios | 16 | 14 | 7 |
| 19 on 45 peers | 8 | 6 | 6 |
| 22 under `MaxBandwidth`, counting only violations for old keys | 8 | 3 | 5 |
| A trickle of keys during the large call, at 1 s a record | 8 | 0 | 0 |
| Peers that lose their records, at 1 s a record | 8 | 0 | 0 |

No row shows a regression, and the second has too few runs to prove a gain. Three failures occurred once at 441018f and never at
386e17f, so a rare regression is not excluded:

- In the last row's scenario, a key had 19 holders instead of 20, 8 h after churn had stopped. P2 held.
- In the trickle scenario, some keys had 14 holders for 4 min.
- One run of finding 22 sent 28.1 records a key in an interval without churn, against a limit of 28.

### Review

The review of 441018f found no defect. It found two limits, neither of which was reproduced:

- A renewal is preempted only if a repair is running when its timer fires. A repair that waits for its own peer's renewal does not count.
- First retries go latest failure first, so a peer that fails once just before a mass departure still waits behind the departed peers.

### Findings that remained at 441018f

| | Symptom | Cause |
|---|---|---|
| 19 | A key that is removed and provided again during a backlog drops to 10 holders | Its old records make it due, but it waits without repair. P2's deadline of interval + grace holds |
| 22 | With 2 sessions and 15% slow peers, the last keys of the large call are findable after 40 to 48 h. Old keys also drop to 12 to 14 holders, in 5 of 8 runs | Probably the slow peers' share of the sessions |
| 23 | With one session, a 4 min interval and hanging peers, most samples are unfindable | Visits to those peers fill the session. It passes if they refuse instead |
| 24 | The sweep's catch-up after 12 h offline can starve repair on a saturated link. On 45 peers, 2 of 12 runs fail, with as few as 10 holders and violations over up to 8 h. With half batch peers, 1 of 12 fails, with 14 holders for 8 min | Too many renewals run at once, for hours, and a peer with a task gets no repair. With 200 stock peers, 777a95a and 386e17f cut the failures from 11 of 13 runs to 0 of 24. The check of 386e17f still had 2 of 5 failures in each of the two other variants, with 8 holders for up to 9 h. 441018f reduced them; the remaining ones were not traced |
| 25 | Near the capacity, a few keys have 14 holders for 3 to 10 min | In both traced runs, six of a key's closest peers had joined within 25 min |
| 26 | If newcomers need half an hour or more to take their records, keys drop below 15 holders | Admission does not measure this. One node saved 140,600 keys and reported `keeping_up`, with 4% of the samples unfindable |
| 27 | On 45 peers, a node that has accepted keys up to its capacity fails P2 under churn alone: 7 of 16 runs, as few as 12 holders, up to 0.23% of the samples | Not isolated. The same scenarios pass on 200 and 800 peers |

## The check of 129d3d4

A sixth model, which wrote no part of the product, reviewed the changes since 72cc6c8 and extended the harness from 323 to 402
scenarios. It suggested the fixes of findings 28 to 35, so its check of those is less independent. All figures are measured, except
the arithmetic, and every run count was fixed before its runs began.

**P1, P3 and P4 held in every run, and no key was dropped silently. P2 still failed in [several conditions](#comparison-with-2defac8).**
At 2defac8, stats showed `keeping_up: false` in 1,692 of the 1,693 snapshots with a violation.

| Commit | Scenarios | Runs | Failed |
|---|---|---|---|
| b268aac | All but the upgrade of a large store | 409 | 25 |
| 906cd8f | Those for admission, 45 peers and few sessions, and some others | 182 | 4 |
| 2defac8 | All, with repeats for each finding | 780 | 44: P2 in 39, only convergence in 2, a refusal in 1, a harness error in 2 |
| 129d3d4, which changes only the stock sender | All on sockets, with repeats for finding 35 | 58 | 0 |

The 549 runs at 2defac8 outside the scenarios of finding 35 and of the open P2 findings had no unfindable key in 7.2 billion samples.
Not tested: QUIC, `FindPeer`, a full disk, unmodified kad-dht servers, the batch protocol on sockets and the Kubo plugin.

### Changes to the harness

- Each snapshot also reads the stats, and compares the ledger's holders of 8 random keys, and their ages, with the peers' stores.
- Where every peer is slow, the large call is halved after each refusal, which fills the node to its last accepted key. A refusal
  fails the run unless a newcomer already needs 10 min for its records and stats show the limit. Elsewhere any refusal of it still fails.
- A new variant keeps the earlier workload: the peers slow to 1 s a record only after the whole call was accepted. Its first version
  restarted the node to clear admission, which the fix of finding 29 prevents. The table omits those 19 runs at 2defac8, of which 16 were refused.
- The age comparison failed twice in the snapshot after a backward clock step, before the node had read its clock again. It now
  skips ages for 10 s after a step, and passed 37 more runs with such steps.

### Results

| Promise | Test | Result at 2defac8 |
|---|---|---|
| P1 | 40 SIGKILLs and 20 power losses under 4 writers; overlapping calls; syncs | Held over 33,940 calls, with up to 1.5 million keys |
| Old data directories open | 72cc6c8 and the new build alternate on 3 million keys, with a SIGKILL between them | Held. On a small store, the upgrade kept the ledger |
| P1 and P3 with filter deltas, log padding and reused scan pages | The keystore alone with a 4 KiB write buffer, because the daemon's scenarios are too small for deltas | Held over 736 power losses, 243 backups during writes and injected write errors |
| P3 and the ledger under preemption | Removes race with stream resets on sockets; the comparison above in all scenarios | No record of a removed key on a later stream, and no overstated entry among 178 million |
| P4: streams do not follow keys | 1,000, 4,000 and 16,000 keys under churn | 54, 58 and 55 streams per peer and interval on sockets; 66, 63 and 64 on a saturated link |
| P5: no false refusal | 12 runs of a trickle into nodes at under half of their limits | Finding 36 |

The node refuses the large call at 8,650 keys with peers at 1 s a record, and at 2,160 with 4 s. Both are the documented 15 min for
a newcomer, so P5 allows them. The margin is at least twofold: 16,000 keys at 1 s passed all 23 runs, with as few as 15 holders.
32,000 keys failed 1 of 2 runs (b268aac and 2defac8).

### Fixed findings

| | Symptom and cause | Fix | Failed runs since |
|---|---|---|---|
| 19, for keys of the backlog itself | See above | ec57f43, f312809 | 0 of 24 |
| 23 | See above | ec57f43 | 0 of 8 |
| 24 | See above | ec57f43 | 0 of 58 |
| 26, for gradual ingest | See above | ec57f43, c4abcd8 | 0 of 18 |
| 27, for gradual ingest | See above | ec57f43 to 906cd8f | 0 of 19 |
| 28 | With 70% slow peers, 32,600 keys were accepted instead of 2,150, and 0.7% of the samples failed. Each fast newcomer's sample discarded those of the slow ones in progress | 9174212 | 0 of 6 |
| 29 | 77,640 keys were accepted instead of 8,570, and 52,280 instead of 2,160 after a restart. Brief transfers counted as unlimited intake for hours | 9174212, 4184f86 | 0 of 8 |
| 30 | Stats counted each preemption as a failed visit | 9174212 | Reviewed only |
| 32, in steady state | With 4 or 6 sessions, slow peers got one while the others were idle. 4 of 4 runs failed | 413839f | 0 of 16 after the fourth hour |
| 34 | With one session, releases outran their delivery by hours, so new keys became due with 15 holders. 1 of 7 runs failed | 12fb186 | 0 of 8, too few to prove it |
| 35 | At a 4 min interval under `--max-bandwidth`, a catch-up delayed repairs for 1.5 graces. The sender asked for an acknowledgement only after the RPC timeout, so most peers seemed slow, and slow transfers do not yield. 3 of 7 runs failed, and 2 of 6 at 72cc6c8 | 129d3d4 | 0 of 19 |

Findings 28 to 30 were predicted from the code. Only sockets showed finding 35, because the harness's own transport acknowledges every
128 records. The batch sender was not tested then, and got [its own fix](batch-acknowledgements.md).

Two suspicions were wrong. Finding 33, `keeping_up: false` on lightly loaded nodes, was their first announcement. A key with 19 holders
after churn had stopped came from a peer that lost its records twice between two audits. The node then replaces that peer until the next slot,
as designed; this happened in 1 of 32 runs at both 72cc6c8 and b268aac.

### Reviews

- The review found no defect in the ledger entries of multi-part transfers, or in the keystore's changes. Run times showed no growth in CPU use.
- The simulator's quorum, deadlines, suspensions and limits are unchanged. 4ba450c can lower `recovery_graces`, which no scenario
  bounds, and does not affect the verdict on P2. 95da111 only changes how a swarm process schedules streams and where newcomers run.
- One planner test was removed with the slow start that it tested. The test of excess renewals became stricter, and no transcript's
  fewest holders fell.

## The check of 0418034

A seventh model, which wrote no part of the product and suggested no fix, reviewed the changes since 5124221 and extended the harness
from 402 to 524 scenarios. Figures are measured unless marked as calculated, and every run count was fixed before its runs began.

**P1, P3 and P4 held in every run, and no key was dropped silently. P2 failed in 14 of 727 runs.** Finding 37 [remained](#defects-found-and-fixed), and
the fix of finding 42 is not proven. Stats showed `keeping_up: false` in all 574 snapshots with a violation.

| Commit | Scenarios | Runs | Failed |
|---|---|---|---|
| 8911e85 | 74 of the 79 on sockets, and repeats for the findings | 197 | 19: P2 in 10, only convergence in 8, finding 39 in 1 |
| 0418034, which changes claims and restored keys | The other 5 and the 12 for preemption on sockets; all in virtual time but a week on 800 peers, which was stopped for time; repeats | 530 | 9: P2 in 4, only convergence in 4, finding 38 in 1 |

Not tested: QUIC, `FindPeer`, a full disk, unmodified kad-dht servers and the Kubo plugin. On sockets, timers were at most 0.24 s late.

### Changes to the harness

- Socket peers can run `batchserver`, with the same faults as stock peers. 18 socket scenarios run in real time at the default interval.
- On sockets, P3 now uses a key's reported slot plus 0.5 s, instead of a whole interval. Ledger ages are also compared right after a clock step.
- A snapshot recounts only the keys whose peers or records changed, and verifies that on one key in 128.

### Results

| Promise | Test | Result |
|---|---|---|
| P1 | 40 SIGKILLs, 20 power losses, overlapping calls, and alternation with 5124221 on 3 million keys | Held over 37,422 calls |
| P2 and P3 with batch peers | 41 socket runs, with removes racing on reused streams, and under `--max-bandwidth` as in finding 35 | Held |
| Batch throughput | 6 min of repair at 1,500 bytes/s in real time, one run each | 15,889 records. 5124221 stored 387, because its updates exceeded the peers' 60 s timeout |
| The ledger | 128 million entries compared with the peers' stores | One overstated: finding 39 |
| P4: streams do not follow keys | 1,000, 4,000 and 16,000 keys on sockets | 54, 51 and 51 per peer and interval; 57, 56 and 59 with batch peers. Their messages grew from 4,975 to 9,834 a run, because an update holds at most 128 to 2,048 keys |
| CPU | The large call, three runs of each build, harness included | 12.6 to 13.0 s; 10.0 to 14.5 s at 5124221 |

The review found no defect in the ledger, P3 or P4. The changed planner tests are as strict as before, apart from following the new intake
limit, and no transcript's fewest holders fell.

### Comparison with 2defac8

Counts are runs that failed P2, or for finding 36 refused a key. The last column covers both commits above.

| | Condition | At 2defac8 | Now |
|---|---|---|---|
| 19 | An old key is removed and provided again during a backlog | 15 of 24, with 6 holders | 0 of 22 |
| 25 | 45 peers, and a large call | 3 of 153, with 12 holders | 0 of 42, with at least 17 holders. The count alone does not prove the fix |
| 27 | A first load of the whole `capacity_keys` on 45 peers | 1 of 8 | 0 of 8, and 0 of 12 at two earlier commits. The load is still accepted |
| 31 | Steady ingest, with 40% of the peers at 4 s a record | 4 of 16 | 0 of 8, and 0 of 14 earlier |
| 32 | A first load with 15% of the peers at 2 s a record, on 4 or 6 sessions | 7 of 16 | 0 of 16 |
| 36 | 25% of the peers need 56 min for their records | 1 of 5 | 0 of 8, and 0 of 6 earlier |
| 22 | See below | 6 of 8, at a rate of 8e-5 | 1 of 12 |
| 26 | See below | 1 of 1, at 4e-4 | 2 of 10 |
| | Peers lose their records; see below | 1 of 1, at 6e-3 | 1 of 10 |

### Findings that were fixed during the check

| | Symptom and cause | Fix | Failed runs before; since |
|---|---|---|---|
| 19, with small calls | They used up the [express budget](express-keys.md), so keys that were provided again had 11 holders | 02495f4 | 5 of 10; 0 of 10 at 0418034 |
| 37, up to 4 h of absence | 10,000 removed keys were provided again and had 7 holders. Each went to all its peers, which exceeded the budget | ad78cee to d5b96eb | 9 of 10; 0 of 12 at 0418034 |
| 40 | A regression of 5629008: with one session, 5 holders. Queued peers alternated between two classes, and in one trace 71% of the visits for new keys sent nothing | 8911e85 | 14 of 16; 0 of 10 |
| 41 | With 2 sessions and 50 visits/s at a 4 min interval, keys had no holder after interval + grace. The release window stayed small. 5124221 failed too | 8911e85 | 5 of 5; 0 of 10 |
| 42 | After a bulk load, three slow holders lacked the same keys for hours, which left 14 holders for up to 30 min | ca946a5 | 3 of 15; 0 of 16, too few to prove it |

The first guess for finding 40, a socket run on a busy machine, was timing noise. Three reruns on a quieter machine passed. Only the same slow visits
in virtual time showed the regression.

Three failures were documented behaviour, with P2 intact, and their scenarios are unchanged:

- Finding 38: in a calm network, 3 of 840 lost stores were repaired after the grace, within 3.6 h. In the traced case the audit drew a key that a slot had renewed since.
- Finding 39: a restored backup's ledger names batch peers that have deleted a key, until its due entries are sent. That took at most 2 h.
- On 25 peers, 2 of 17 runs refused a few keys at a measured churn of 11 to 13% an hour. In the instrumented run the true churn was as high.

## The check of e00898e

An eighth model, which wrote no part of the product and suggested no fix, reviewed the changes since 0418034 and extended the harness to 801
scenarios, of which it ran 584. The product changed eight times during the check, so most runs are of earlier commits. Figures are measured, except
the arithmetic, and every run count was fixed before its runs began.

**P1, P3, P4 and P5 held in all 1,704 runs. P2 failed in 117**, and 4 more failed only the convergence check. Every defect found was fixed, and P2 still
fails [under overload](#open-findings). New scenarios or repeats found a defect in seven of the eight earlier commits, so further rare ones are likely
in the repair of *restored* keys, which are removed and provided again.

| Commit | Runs | Of them on sockets | Failed | Findings |
|---|---|---|---|---|
| 479c4ca | 239 | 0 | 16 | 44, 45, 46 |
| 2ae893d and 3ca4ec7 | 177 | 1 | 52 | 48, 49, 50 |
| aba8658 | 269 | 29 | 12 | 50, 51, 52 |
| 8b694ac | 319 | 12 | 8 | 53 (6 runs), peers that keep removed keys (2) |
| 1a3d438 | 325 | 8 | 25 | 54 (7), 55 (1), overload (17) |
| 448703b | 76 | 0 | 0 | The delay of 55, without a violation |
| a2484f1 | 94 | 14 | 4 | 56 (3), overload (1) |
| e00898e, which changes only the deadlines of restored keys | 205 | 0 | 4 | Overload (3), peers that keep removed keys (1) |

Not tested: QUIC, `FindPeer`, a full disk, unmodified kad-dht servers, the Kubo plugin, the socket scenarios in real time, and restores on a node with
over 76,000 keys. On sockets, timers were at most 0.18 s late.

### Results

| Promise | Test | Result |
|---|---|---|
| P1 | SIGKILLs, power losses and overlapping calls; 60 SIGKILLs after a file size limit was imposed on the daemon's writes | Held over 100,641 calls |
| P1 | The keystore alone, with 114 power losses, 38 backups and injected write errors | Held over 41,855 calls |
| P1 to P5 on sockets | 41 scenarios, with kills, pauses, an old directory, partitions, faulty peers, overload and restores | All 64 runs passed |
| The ledger | 279 million entries compared with the peers' stores | None overstated |
| Stats report violations | 7,896 snapshots with a violation | `keeping_up` was true in 65, all in findings 44 to 54 |

### Defects found and fixed

Each needs a saturated link. Findings 55 and 56 affected keys that were never removed. The others affected only restored keys, after they became due
and before P2's deadline. In each case the missing records fit the link with time to spare.

| | Condition and cause | Fewest holders | Fix | Failed runs before; since |
|---|---|---|---|---|
| 37 | 10,000 keys return after 7 h, with 4 sessions and slow peers. Restored keys counted in no risk | 14 | 515205f | 1 of 18; 0 of 38, too few to prove it |
| 44 | The earlier records came from a first announcement, so they did not expire in the sweep's order | 0 | 2ae893d | 6 of 8; 0 of 9 |
| 45 | The clock steps back 9 h during the absence. By the code, the absence became negative | 12 | 2ae893d | 4 of 6; 0 of 10 |
| 46 | A regression of 515205f: 65,000 keys return in calls of 10. The release window shrank, and with it the budget for restored keys | 10 | 3ca4ec7 | 6 of 7; 0 of 7 |
| 48 | The clock steps forward 50 h during the absence. By the code, all earlier records seemed expired | 8 | aba8658 | 12 of 12; 0 of 20 |
| 49 | An outage or a 5 h clock step before the remove separates the send times from the slots | 0 | aba8658 | 36 of 36; 0 of 22 with steps, and see 54 |
| 50 | With half batch peers, expiring records were renewed late. Not traced further | 6 | 4d6c81a | 7 runs; 0 of 22 |
| 51 | Keys with expiring records are removed and provided once more. Half of their holders got no renewal | 10 | 4d6c81a | 3 of 6; 0 of 29 |
| 52 | A first announcement of 9,000 keys, which takes 3.3 h, starts to expire 2 h after they return | 0 | 4d6c81a | 6 of 6; 0 of 26 |
| 53 | The remove comes during a slot. The ledger lacked the running transfers, so 62 to 184 findable keys were taken for expired | 10 | 1a3d438 | 5 of 6; 0 of 14 |
| 54 | An outage cuts a transfer inside a bucket. The next key got the send time of the bucket's start | 0 | 448703b | 6 of 21; 0 of 25 |
| 55 | After a 50 h clock step, [renewals did not yield](claims.md) and newcomers lacked keys for up to 126 min | 14 | a2484f1 | 1 of 13; 0 of 28 |
| 56 | A 50 h clock step follows a restore. By the code, the renewals of all restored keys then went before other repairs | 14 | e00898e | 3 of 14; 0 of 22 |

For findings 44 to 52, the second count starts at 8b694ac, because 4d6c81a replaced the earlier fixes' expiry logic. The counts of 53 and 54 are of
scenarios written to provoke them. Finding 55 is too rare for its counts, so the delay was measured: a peer lacked a key for over an hour after 12 of 24 steps
before the fix, and for at most 46 min after 24 steps with it.

Finding 47 was CPU time. The 6,500 calls of finding 46 took 24 to 66 s, harness included. They took 16 s at e00898e and 14 s at 0418034, in one concurrent run each.
The machine was busy, and another run at e00898e took 35 s.

### Harness errors and reviews

- The virtual batch peers kept removed keys after a renewal, which the [protocol](../../docs/batch-protocol.md) forbids. With them, finding 52's scenario still fails
  3 of 8 runs, with as few as 6 holders for up to 6 min. With peers that delete, it passed 18 of 18: with a half, a third and a fifth batch peers, and
  once on sockets with `batchserver`. Both kinds of peer remain in the harness. The first version of the deleting peer deleted nothing, which affects its runs at aba8658.
- The review found no defect in the ledger, P3 or P4.
- bcfc7dd keeps both assertions of the pool test that it splits, and fails if the pool does not remember the working address. Its second
  visit no longer follows a hanging address. The pool handles that case in the same branch as a refused one, so the test is as strict for the present code.

## The check of the chunk scheduler

A ninth model, which did not write the new planner, checked the commits from 0136588 to cf8c10b while they changed. Its harness is in the repository:
`internal/promisecheck` runs the daemon against unmodified kad-dht servers, and imports no package of this module. All figures are measured, in one run each,
on 8 cores with a load average of 20 to 90.

| Promise | Test on sockets | Result |
|---|---|---|
| P1, P3 | 20 kills, stops and pauses under several clients, at intervals of 110 s and 22 h | Held over 1,774 provides |
| P1, P3 | A model of datasets, denials and syncs through 30 restarts | Held over 820 calls |
| P2, P6 | Recovery after those faults; at 110 s also renewal under churn until every earlier record had expired | Held |
| P4 | The daemon's sockets at a cap of 16 | Peak of 15 |
| P5 | Ingest beyond `--max-bandwidth` | Refused keys were counted exactly, and none was saved or sent |
| P7 | An unmodified DHT client looks up 50 keys | Each lookup returned the gateway's address. Bitswap was not tested |
| P8 | A backup, an old copy and an identity alone | No record was sent. Finding 59 |
| P8 | Two daemons on MinIO, through 12 kills, pauses, lost disks and bucket outages | Held over 615 calls |
| Limits per IP address | Single-key calls for 90 s, on 50 servers at a cap of 16 | No server was marked failed |

All socket tests passed again at dc9e5ae.

In virtual time, 56 new scenarios covered nightly stops, crash loops, clocks ten years off, intervals of 1 to 140 h, short TTLs, regions of faulty peers,
changes of the network's size by up to 50 times, and marked keys. Not tested: power loss on sockets, QUIC, the Kubo plugin, and the floor beyond the simulator's own check.

| | Symptom | Cause | State |
|---|---|---|---|
| 57 | A bulk load on a cold table left keys with 12 or 13 holders for over 10 min, at a reported coverage of 1.00, in 3 of 24 runs | A visit queried only for the keys released before it, but sent later ones too | Fixed in 1be8953: 0 of 24 |
| 58 | P5: for hours after slow peers had recovered, calls were refused at a utilization of 0.000 | Measured peer rates did not age | Fixed: `virtual/recovered-peers` passes |
| 59 | P8: an old disk acknowledged a provide right after its start, in 2 of 2 runs | Provides do not wait for the first read of the witness | [Fixed](../bugs/ownership/kb1-calls-before-the-witness.md); the test asserts the 503 |
| 60 | Marked keys that need 4.5 h of the link left 6% of the keys unfindable, all of them earlier ones, with as few as 12 holders | Marked keys skip the backlog test. The utilization was 4.4, so this is overload | `virtual/priority-flood` and [its original](../bugs/checks/kb49-withheld-scenarios.md) now pass |
| 61 | On a first start at 10 dials/s, 50 marked keys took 809 s | Probably the discovery of the whole network goes first | [Fixed](admission.md): `virtual/priority-cold-start` |
| 62 | Probably P5: during the faults at a 110 s interval, 12 of 1,296 provides were refused, the first for a capacity of 350 keys at the connection cap. The node then kept 6,604 keys findable | Probably [a pause that counted as the slowness of peers](../bugs/planning/plan-3-pause-collapses-capacity.md) | `TestPromisesHoldThroughFaultsAtAShortInterval` asserts that no call is refused |

Three errors were the simulator's. It took a remove during a snapshot for a false claim of unknown coverage, and it rejected a TTL of exactly interval + grace.
For a few commits the exception for small networks used half an interval as its window; its unit test showed that.

Three failures were the scenarios' own: one had no due key, one required P2 with no live peer, and one bounded the traffic of a flapping link by a guess.
With 45% of the peers discarding records, or a region of peers that never read, 6 to 7% of the checks failed P2 and P6 held. Peers that expire records early also cause dips.

## The check of 369e2f3

A tenth model ran `internal/promisecheck` at a60ab63 and at 369e2f3, once each on 8 cores. All ten tests passed both times. It had not written the planner,
except for [two small fixes](../bugs/checks/flaky-tests.md). The figures are from 369e2f3.

| Test | Result |
|---|---|
| Faults at the default settings and at a 110 s interval | Held over 2,163 provides, with a peak of 15 sockets at a cap of 16. None was refused, so finding 62 did not recur |
| Datasets and denials through crashes; two daemons on MinIO | Held over 2,049 and 1,060 calls |
| An old disk | No record was sent. Finding 59 recurred, and was [fixed later](../bugs/ownership/kb1-calls-before-the-witness.md): a copy and an identity alone each acknowledged a provide right after the start, against P8 |
| New: faults on QUIC, at 44 h, 600 dials a minute and 8 Mbit/s | Held over 3,681 provides, and a client resolved and dialled the node |
| New: limits reloaded under load, down to one connection, and an invalid file | Held over 566 provides, within the lowered cap |
| New: `/v1/findable` through four kills | Never above the true count in 84 checks |

Five scenarios were written from the docs, with their predictions as bounds: a backlog, an offline node, a first load above the capacity, a clock step with a restart, and paced dials.
Every prediction held. The model had read the planner, but not admission. The docs do not let a reader calculate the capacity, and "priority" can mislead: 100 marked calls an hour
had a p99 of 542 s, against 531 s for unmarked ones, because their dials are paced too.

| Reviewed | Verdict |
|---|---|
| The `small` exception | A third exception, which the design lacks. It is needed up to 15 peers. From 16 to 19 it excuses 11 to 14 holders, and no pooled bound applies |
| Overload | One snapshot above 0.8 excuses P2 for an interval plus a grace, and now the unadjusted share too. That is a lenient reading |
| `priority-flood` | Shortened, and its link is now declared. The original also passes, in one run |
| `steady-state` | Resized after P2 failed, and 13 h is under one interval, so it is less strict |
| `record-cost` on sockets | Its bound of 42 does not show the target of 40 |
| Dials counted by peer, 91-byte records, retained keys, the hidden session limit, latency after a remove | Correct |

## Open findings

These are from the last two checks of the earlier planner; [KB42](../bugs/planning/kb42-few-connections-and-slow-peers.md) has their state. Rates are shares of the due samples, against the design's 1e-7. A key is *due* one grace after it first
became findable, which is stricter than P2's deadline of interval + grace. Stats reported every violation below. The arithmetic is calculated.

| | Condition | Runs that failed P2 | Rate | Fewest holders | Cause | Kind |
|---|---|---|---|---|---|---|
| 26 | A first load of 15,000 keys, with peers at 4 s a record | 3 of 12 | 2e-7 and 1e-6 in the two checks; 2e-4 in one run at c1b90a1 | 14 | The node must accept keys before it reaches a peer, and a newcomer needs 105 min. A simulated scheduler that sees joins at once and always sends the key with the fewest holders failed 14 of 100 runs, and 31 if it sees them after 3 min | Overload |
| 26 | The same with 32,000 keys at 1 s a record | 1 of 2 in the last check | 4e-6 | 14 | A newcomer needs 56 min, against the admission limit of 20, and six joined one key's closest peers within 49 min. Stats showed `sustainable: false`. The simulated scheduler was not run on this load | Overload |
| 22 | The large call on 2 sessions, after which 15% of the peers slow to 2 s a record | 1 of 16; none converges | 3e-6 and 0 | 14 | Those peers alone need 0.15 x 16,000 keys x 46 records x 2 s in 22 h, or 2.8 sessions | Overload |
| 43 | One session, 60 ms a visit, 200 peers and a 4 min interval | 22 of 24 | 2e-3 and 3e-3 | 8 | Probes alone need 38 visits/s, and the session allows 17. The first 1,000 keys already fail, so a refusal would not help. 14 more runs at 0418034 all failed, at 5e-3 and with 7 holders | Overload |
| | On 45 peers, 5 lose their records each hour | 1 of 13, and one more did not converge | 5e-7 and 0 | 14 | Five holders of a key had lost their records when a peer joined, and the dip lasted 4 min. With all keys released, resends, churn and the sweep need 62,000 records an hour, and the link carries 58,000 | Coincidence, under overload |
