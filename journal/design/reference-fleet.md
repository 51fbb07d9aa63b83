# The main job on 14 nodes

## The question

How does the main job run on 14 nodes with the scheduler by value and keystore format 3? One machine cannot answer it: the 14 daemons and their 60,000 peers need 120 cores,
and the faults are those of machines. `reference-fleet` takes 33 machines of 4 cores for 85 minutes.

| | 0517994 | Target |
|---|---|---|
| 90% findable: half of the nodes; the last | 6.3 h; never | 4.5 h; 5.5 h |
| Link use while records are owed | 52 to 82% | 90% |
| Due keys not findable | 2e-5 | none |

The run showed that probes can starve new keys. A second question follows: does the load meet the targets once that is fixed? It needs only the first half of the scenario.
