# The real pool and senders in virtual time

## Problem

`internal/sim/swarm/memory` is a second copy of the pool and the stock sender, so scenarios cannot see their defects. The rule was to
replace it unless scenarios become over three times slower.

## What was built

The commit "Run the real pool and senders in virtual time" runs `wire.Network` on an in-memory host with pipes. The next commit
withdraws it; reverting that one restores it.

CPU seconds, one run each, on a busy machine:

| Scenario | Copy | Real | Ratio |
|---|---|---|---|
| `virtual/small` | 1.2 | 2.9 | 2.4 |
| `reduced/sweep` | 27 | 60 | 2.2 |
| `virtual/dropping-peers` | 12 | 18 | 1.5 |
| `virtual/fewest-dials` (mean of four) | 36 | 53 | 1.5 |
| `virtual/staggered-return` | 12 | 14 | 1.2 |
| Generated seeds 1 to 24 | 362 | 435 | 1.2 |

Speed is therefore no reason to keep the copy.

## Why the copy is still in use

With the real senders 47 of 52 committed scenarios passed; the eight with many peers and `small-network` were not run. Four of the
five failures also occurred on the copy at that time. The fifth does not: `fewest-dials` had 16 checks at 14 holders in 2 of 5 runs,
against none in 5 runs on the copy. They are in the class of chance, at a utilization of 0.796 that leaves no margin.
The cause was not found. Find it, then restore the commit. The generated seeds showed no defect on either.

What the copy hides:

- The real sender starts with a window of 128 records, and a peer that becomes slow costs it one RPC timeout. The copy knows each peer's speed.
- Under `MaxBandwidth` the real network lowers its session limit. In `reduced/overload` the copy used 512 connections and violated P2 and the floor; the real one used at most 64 and violated neither. Both violated P5.
- The copy does not free a batch peer's quota. No scenario can set a quota, and none reaches the default.

A wrong guess: the first in-memory host counted identify against the dial timeout, which made 12 of 5,000 slow peers undialable and failed `reduced/sweep`.
