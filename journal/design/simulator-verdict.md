# How the simulator reaches its verdict

**Problem.** One set of checks must hold on one machine, in virtual time and on a hundred machines, for up to 300 million
keys, without trusting the product. A check that cannot fail is worthless, and one that fails on lag is soon ignored.
The alternatives below were weighed on paper unless a measurement is given.

## Keys and the history

| Option | Cost at 300 million keys | Verdict |
|---|---|---|
| Record every key of every call | 10 GB (34 bytes a key) | too large to send or merge |
| Check only the sample | small | misses a lost call of 100 keys 99% of the time at a rate of 1e-4 |
| Digest = AES(key ID), calls as ID spans, the listing as a bitmap | 38 MB, plus the calls | chosen: P1 covers every key |

The checker sweeps over span boundaries, so its memory follows calls. One small state machine (`KeyState`) serves P1, P3 and
the oracle's due keys.

## Counting connections

A peer sees a close late, and never sees a dial that times out. The swarm therefore reports spans in which a connection was
certainly open, and the node's supervisor also reads `/proc`. A single listing of `/proc/PID/fd` is not atomic and could count
a closed socket together with its successor, so only sockets in two consecutive listings count. Both are lower bounds; virtual time is exact.

## Virtual time outside `go test`

`testing/synctest` has no entry point but `synctest.Test`. Running `go test` from the command would need a checkout. A zero
`testing.T` works on Go 1.26, and `TestExitCodes` runs that path so that a toolchain change shows. Goroutines cannot be stopped, so a
pause or a kill acts on a gate around the node's API and network. A kill closes the gate before it clones the file system: a
call that returned nil was then synced before the crash.

## Faults from outside

Declaring them in the scenario needs the operator's timing to match to within a grace, and a forgotten entry wastes an 80-minute
run. They are detected instead: the oracle polls each node role, and each node role opens TCP connections to the swarm roles, which
the kernel accepts however busy the process is. RPC began with one connection a call and TCP keep-alives. That was replaced before
its first run, because keep-alives do not cover unacknowledged data and 1,000 shards would need thousands of connections a second. HTTP/2 pings have neither fault.

## What went wrong

- **Snapshots starved churn.** Membership was frozen for a whole snapshot, and late snapshots ran back to back, so churn got one step for
  each. At a load average of 60 on 8 cores, `ci/churn` fell 9.7 graces behind and `ci/crashes` 13.5 (measured), and both
  *passed*, on less churn than they stated. Now only the reading of stores is frozen, missed snapshots are skipped, and the
  reference scenarios fail above half a grace of lag.
- **A node's dip was charged to other nodes' faults.** A clean restart of node 0 showed a recovery of 10 h, because node 2
  was offline. Recovery now looks only at the nodes that a fault affects.

- **Lag mixed two things.** A skipped snapshot makes the observation coarser; late churn makes the workload easier. With batch
  peers, whose stores are slower to read, skipped snapshots took `ci/crashes` to 0.49 of its limit of 0.5. They now have their own
  metric, `snapshot_gap_graces`, with a limit of 1.

## Keeping the schedule with 14 daemons on 8 cores

`fleet-local` starts with 4,200 handshakes and 2.9 million records at once, and allows a lag of 5 s. Measured, with every run listed:

| Change | Worst churn lag | Worst timer lag |
|---|---|---|
| One swarm process, daemons with 8 threads each | 26.6 s | 14.4 s |
| Four swarm processes, and `GOMAXPROCS=1` for each daemon (not measured apart) | 9.6 s | 4.8 s |
| A stock peer also yields its goroutine every 32 records | 4.1, 6.0 s | 2.1, 1.6 s |
| The oracle's reads of busy stock servers also overlap (first 40 s only) | 2.5, 3.4, 4.5 s | 0.8, 0.9, 0.8 s |
| Overdue churn steps also share one update (first 40 s only; no gain, not kept) | 2.7, 3.6, 4.0 s | 1.0, 1.4, 1.2 s |

A whole run of the kept design had a worst lag of 3.2 s.

Pacing the first load was rejected because it makes the scenario easier. Lowering the daemons' priority was rejected because
other programs on a busy machine would then starve them.

## What it found

P2 alone would have missed the first product bug. With an empty peer table the first slot covered the whole keyspace, so no
record was renewed for 34 h, which a TTL of 48 h hides. `slot_delay_graces`, the age of a key's 15th newest record, showed 6.2 where 1 is allowed.
