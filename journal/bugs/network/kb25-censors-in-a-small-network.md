# KB25: censoring peers hide a key from some lookups

**Found by** the author (a model) of the [defence](../../design/suspects.md), in the simulator.

**Symptom.** With 45 censors among 200 peers, 78% of the lookups of a 4-hour run found the key. With 25 among 50, none did.

**Attempt.** With `minSpreadBits` at 0, which lets the spread cover the whole keyspace instead of an eighth, 80% did (one run each, about 100 lookups). So further holders do not help.
That fits the earlier explanation: a client whose ten closest known peers are all censors never asks an honest one.

**Verdict.** Open. Choosing other peers to ask is up to the client, which is unmodified. Networks above 8,000 peers, and censors that falsify routing, are still not measured.

**Test.** The expected failure `TestEveryLookupPassesCensorsInASmallNetwork`, with 50 peers.
