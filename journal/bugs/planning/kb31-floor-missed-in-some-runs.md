# KB31: three seeds have missed the floor in some runs (open)

**Found by** the generated scenarios: seeds 2433, 10536 and 10790.

**Attempt.** Each was run twice more. All 6 runs passed, so there was no miss to trace. [Earlier runs](../checks/kb49-withheld-scenarios.md) do not show a fix either.

With the scheduler by value, seed 10790 missed the floor in one run of each of four builds, for 60 to 167 checks, and seed 10536 in one of four, for one key. In the former the link of 16 bytes/s is full throughout,
and gives most keys 20 holders while others have none.

**Failed attempt.** With the probes' own share, seeds 2433 and 10536 passed five runs of five, and seed 10790 failed four of six. From its 14th hour the floor takes the whole link, and a peer with one position below the floor is sent all
that it lacks. Sending it only those positions still failed four runs of four: the first deliveries and their renewals together exceed the link.

**Why a seeded run varies.** Virtual time is `testing/synctest`. The Go runtime orders its timers of one instant by a random number that no seed sets (`timer.rand` in `runtime/time.go`),
and it chooses among the ready cases of a `select` at random. The order of two events at one instant then changes which random numbers the planner draws for each. A repeatable run needs a simulator without goroutines.

**Test.** None. The planner's model is such a simulator, but it has no bandwidth limit, which two of the seeds have, and no plain sweep.
