# KB69: an internal string of go-libp2p, and an unmeasured cost

**Found by** a reader of the code (a model).

**The string.** The identify cache recognizes go-libp2p's identify stream by the reason `identify`. An upgrade that changes it does not go unnoticed: with the comparison
changed to another string, `TestTCPPeerIsIdentifiedOnFewDials` fails. In a build that ignored that test, every dial would identify its peer, which is slower and correct.

**The cost.** `assessLaneKeys` lists up to 1,024 lane keys for a peer. `BenchmarkListNeeded` takes 43 to 49 µs for that and 0.4 to 0.6 µs for one key (three runs, on an AMD EPYC virtual
machine at a load average of 30). The visit that sends those keys takes about 2 ms of CPU. How often a peer is assessed for each visit was not measured.

**Verdict.** No defect.
