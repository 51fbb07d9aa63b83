# STORE-23: an allow beside a deny lost a dataset's key

**Found by** an independent check (a model), whose histories of concurrent calls were not linearizable. No release has the bug.

**Symptom.** A key that only a dataset holds got a deny and an allow at once. For 2 of 3,000 keys it ended neither denied nor saved, and stayed so.

**Cause.** A call reads its keys' holders before it joins a commit, and skips the keys that are neither saved nor denied, because those have none.
A commit publishes its view before it indexes its denials. In between, a key that was just denied looked like such a key. The committer repeats the read only for partitions that have changed since, so it kept the empty result.
A dataset's write could have missed its own hold in the same way.

**Fix.** A key whose holders were skipped is checked against the denials again, also in an unchanged partition. Within a commit the index is that of the view.

**Rejected on paper.** Indexing before the view is published moves the same window to allows.

**Test.** `TestAllowThatIsPreparedBeforeADenialIsIndexedSavesTheHeldKey`, which fails without the fix.
