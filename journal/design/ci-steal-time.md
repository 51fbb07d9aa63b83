# CI on a host that withholds its cores

## Problem

The real-time steps of `.ci/run` began to fail together, in four runs in a row, on code that had passed. The scenarios exceeded their bounds on the simulator's own lag, by up to 7.3 graces
against 0.5, and P2 failed in the same seconds. `/proc/stat`, sampled each second, showed why: for 5 to 100 s the virtual machine had 1 to 4 cores in all, and every core with work had 80 to 95% steal time.
The disk stalled with it.

| Load of the machine | Minutes | Minutes with a stall |
|---|---|---|
| The real-time steps | 14 | 12 |
| Other work on 5 to 29 cores | 92 | 3, one stall of 74 s |

## Wrong guesses

- **Fresh memory from the host.** Stalls began while the memory in use was constant.
- **Too much load.** They occurred with 2 cores in use, and not in the first phase, which uses all 32.
- **The real-time steps alone provoke them.** The table suggests that, but one stall came without them, and one full run of them had none. Another came 3 minutes into 15 socket scenarios at once. Socket load may make stalls more likely.

## Options

| Option | Result |
|---|---|
| Wider bounds, or less compression of time | Rejected: it weakens every run |
| Repeat a step that has failed | Rejected: it hides rare defects |
| One step at a time | Not enough: in a stall, even 5 busy cores had about 85% steal time. It takes 29 minutes |
| **Cancel a run as soon as its cores are stolen, and start it again** | Chosen |

`.ci/without-steal` cancels a run at the first 2 s with over 25% steal time on its own cores. Steal time was nearly always under 1% or over 50%, so the threshold matters little.
The first run that keeps its cores decides, and its failure is never repeated. A run that has already printed a failure is not cancelled, and a race, a panic or a lost key in a cancelled run fails the step.
After 40 minutes the steps run one at a time, in case their own load is the cause. After 80 minutes nothing is cancelled.

The unit tests are watched too. Stopped for 92% of the time during 25 s of every 40, all passed except `TestUsageAccountsForTheBytesThatPeersSee`, in which QUIC retransmits. But their timeouts are shorter than the longest stall.

## What it costs

No bound, seed or workload changed, and a failure that occurs in every run still fails CI. Two [reviews](../bugs/checks/changed-checks-review.md) found it weaker all the same:

- A rare failure that a cancelled run had not yet printed gets another draw. `go test` prints its packages in order, so that includes a race or a panic in a package behind a slower one.
- A run that fails slowly is cancelled more often than one that passes.
- No promise is judged during a stall. The scenarios with pauses cover that case on purpose.

A stall adds the cancelled run's time, so CI then takes over 15 minutes.

The first version waited for its child's process ID, and bash once answered that it had no such child, which failed a step that had passed. Results now pass through files.
