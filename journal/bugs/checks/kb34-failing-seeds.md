# KB34, KB35: generated seeds that fail P2 or the unadjusted share (open)

**Found by** the [generated scenarios](../../design/generated-scenarios.md). [KB49](kb49-withheld-scenarios.md) has the counts of their runs. No fix was tried.

| ID | Seeds | Symptom | Cause | Test |
|---|---|---|---|---|
| KB34 | 4837 | A newcomer among 4 peers waits 80 minutes for its records | Not traced. The node has 6 dials an hour | The expected failure `seed-4837` |
| KB35 | 1870, 3405 | Under overload, peers that never store leave a further 2 to 4% of the checks unfindable | Seed 1870 is not traced. Seed 3405 had one session, so its link was idle during dials; it passes with four | The expected failure `seed-1870` |
