# BUCKET-16: a keystore that was behind seeded a bucket

**Found by** an independent tester (a model) of the operator's tools. `keystore` was replaced by an earlier copy, and the node started with an empty prefix. It was not stale, lacked 400 confirmed keys, and announced 100 denied ones.

**Cause.** The seeding checked the recorded staleness, but did not compare the keystore with the commit in the file `ownership`, as a start without a bucket does.

**Fix.** It makes that comparison too. This has no cost.

**Test.** `TestKeystoreBehindItsWitnessDoesNotSeed` in `internal/replica`, which fails at 8a274e8.
