# Running the checks in parallel

## Problem

`.ci/run` took 37 to 65 minutes, nearly all in sequence. Its socket scenarios compress time, and fail on busy cores.

## Options

| Option | Result |
|---|---|
| Everything at once | Not tried: tests that depend on real time had already failed at a load near 30 |
| **A fixed share of the cores for each step** | Cores idle once their step ends. That is affordable since the scenarios have become cheaper, and the longest scenarios and packages start first |
| Disjoint cores for each step, and the virtual scenarios at idle priority on all of them | No core idles in the first phase. But a starved scenario [takes other paths](virtual-run-variation.md) than a local run, and CI failed where no local run did |

A step waits until its cores are free, so a small machine runs the same script in sequence.

The first version ran all virtual scenarios at idle priority. Three of them have one thread and need 8 to 12 minutes, and they got under half of a core while the other steps ran.
They now keep cores of their own through both phases. Their profiles are flat, so there is no cheap gain in them.

The race step runs Go 1.27, whose JSON decoder reports truncated input as a syntax error. That failed a test which passes on Go 1.26, and would have hidden a truncation from a user who builds with 1.27.

## Result

With the scenarios at idle priority, one run on 32 cores with warm caches took 17 minutes: 12 for the first phase, and 5 for the second. The aim is 15.

| Step | Seconds | CPU seconds |
|---|---|---|
| Virtual scenarios and seeds, at idle priority | 687 | 7,674 |
| The long virtual scenarios | 545 to 823 | 3,037 |
| `go test -race` | 728 | 3,256 |
| `go test`, lint and the builds | 78 to 205 | 1,075 |
| The 15 steps that need idle cores | 15 to 165 | 1,834 |

The first phase has 15,000 CPU seconds, or 8 minutes of 32 cores. The race step ends last, because `internal/sim/runner` alone takes 10 minutes under the detector, mostly on one thread.
The virtual scenarios end 41 s before it, so both must become cheaper. They took 5,753 CPU seconds with the earlier scheduler and a dozen fewer scenarios.

One test depended on the machine's load: on loopback, QUIC retransmitted after each delay of the CPU, and `TestUsageAccountsForTheBytesThatPeersSee` counted that. A lower estimate was the wrong fix, because the
excess was on the other side. The test now has a round-trip time, and the same tolerance.

## Real time under the race detector

With cores of their own the virtual scenarios took 521 s, and a run with cold caches 17 minutes, of which the race step took 701 s. In it, three socket runs of `internal/sim/runner` failed:
calls took 9 s, against a grace of 4 s, while other packages and the builds used the cores and the disk. Those tests now run under the detector in the second phase.

On idle cores the cluster's test then failed 3 times in 16, with four copies at once, because a port that had just been found free was in use. A forked child can hold the probe's listener until its exec,
and another process can choose the same port. Both are now excluded, without telling which it was; 32 runs then passed, eight at once.
