# OWNER-17: a copy from before a full disk counted as current

**Found by** an independent tester (a model) of the core.

**Symptom.** Denials on a full disk were undone by a start on an earlier copy.

**Cause.** The version cannot advance without a write, while denials commit in spare segments.

**Fix.** A [renewal](owner-10-drill-silences-owner.md) carries the current commit, and a starting disk of the same version with fewer commits is `behind`.

**Cost.** None.

**Test.** `TestRenewalMakesCopyWithFewerCommitsStale`.
