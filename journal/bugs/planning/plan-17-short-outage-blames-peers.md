# PLAN-17: an outage of 1.3 s was blamed on the peers

**Found by** an independent tester (a model) of the announcer.

**Symptom.** 12 healthy peers counted as failed for 112 s, and `--wait` succeeded with 7 holders. A new test found the same for the candidates of a running lookup, with 0 holders.

**Cause.** Failures were undone only after 16 in a row and a round of canaries.

**Fix.** The peers that fail between two answers form a series if they could make a key unfindable: more than five live peers (two in a small network), or six candidates (16 where over a ninth of the candidates fail anyway).
Two to eight samples are retried at once, and a new key near a member is not findable until they have failed. If any member answers, all are retried and their turnover is taken back.

**Attempts, not merged.** Retrying every member at once costs a dial for each peer of a mass departure. Leaving out the candidates whose visit began before the last answer kept 4 of 20 in the lookup test, and the key still read as findable.

**Cost.** The samples' first retries come 5 minutes earlier and do not wait for the retry budget. After a real departure `--wait` ends one failed dial later.

**Limit.** A shorter series is still blamed on the peers, and so is one whose samples are all undialable.

**Tests.** `TestOutageThatIsTooShortToConfirmMakesNoKeyFindable`, `TestShortOutageMakesNoKeyFindableInAnyNetwork`, `TestShortOutageDuringTheLookupMakesNoKeyFindable`; for the cost `TestDepartedPeersOfAFailureSeriesAreOnlySampled`.
