# PLAN-36: a link that flapped was blamed on the peers

**Found by** an independent tester (a model) of the fixes.

**Symptom.** After three outages of 0.1 s, 0.05 s apart, over a quarter of 80 healthy peers stayed failed, and `--wait` succeeded for keys with under 15 holders.

**Cause.** The retries of [PLAN-17](plan-17-short-outage-blames-peers.md) ran into the next outage, and a second failure counted as proof.

**Fix.** A peer that fails again after another of its series has answered can join the next series, up to its fourth failure. The second sample waits for 2 s, so that one outage does not fail both.
For 75 s before and after such an answer, every failure of a live peer is retried, because short series add up.
In the model, 8 of 40 seeded patterns of three outages left 18 to 44 peers failed before, and none left over five after.

**Failed attempts.** Without those 75 s the model passed, but the script still ended with 18 failed peers. The same rules for candidates lowered the fewest holders of the transcript `bad_peers` from 20 to 18 at its first check. They apply only to peers that have answered.

**Cost.** After a real mass departure `--wait` ends 2 s later. Peers that departed in a series with an answer or in the 75 s around it get up to four early retries.

**Tests.** `TestFlappingLinkMakesNoKeyFindable`, `TestFewFailuresAfterAShortOutageAreRetriedAtOnce`.

## A link that keeps flapping

Both samples could fall into outages, and series that were too short for samples added up. Nothing showed that the link had worked when a peer failed.

**Fix.** A failed peer counts against the keys that it lacks until its failure is verified: its samples fail again while a control, a simultaneous visit to a live peer, answers promptly.
Without evidence of an outage that ends after 7.5 minutes, when the regular retry is due. With evidence (an answer in a series, or a failed control) it lasts for a grace, every peer is a sample, and it takes two verifications. It outlasts a restart.
Only a key report that depends on such peers starts a verification, so a node that nobody asks makes the same visits as before.

In the model, with 20 to 40 random outages and 8 to 600 peers, these runs had a wrong "findable":

| Version | Runs |
|---|---|
| Candidates count only after a formerly live peer has returned | 18 of 240 |
| Candidates always count, one verification, with a first fix of [PLAN-41](plan-41-key-sent-without-lookup.md) | 2 of 400 |
| Two verifications on an unstable link | 0 of 100, which included the seed of one of those two |

**Failed attempts.** Starting the verification at 15 holders, while deliveries still ran, sampled one mass departure twice.
Two samples for failures that were not consecutive gave 13 or 14 holders in 4 of 80 runs in which a quarter of the peers had really left. With a retry of each, none did, and in 4 the last key took 3 to 7 minutes.

**Cost.** After a mass departure, or near undialable entries, the first status of a new key can be "not findable", and `--wait` ends about 3 s later.
That takes a dial for each of those peers, or 8 a grace for undialable entries, and up to as many probes. On an unstable link it takes two dials for each failed peer near an awaited key. They do not wait for the retry budget.

**Limit.** The control is evidence, not proof. Two samples still stand for peers that failed in a row, until there is evidence of an outage. For a grace after a verification has found undialable entries, failed candidates count only with evidence of an outage. The coverage does not use the rule.

**Tests.** `TestLinkThatKeepsFlappingMakesNoKeyFindable`, `TestLinkThatFlapsDuringLookupsMakesNoKeyFindable`, `TestFailuresThatAreNotVerifiedCountAfterARestart`, `TestFailuresThatOnlySamplesVerifiedCountAgainAfterAnOutage`; for the cost `TestWaitForKeysAmongUndialablePeersCostsFewDials`.

An independent tester got the same wrong answer from a rolling restart of 24 of 40 servers, and from a firewall that dropped the open connections. Both scripts pass with this fix.

After servers restarted in groups, another tester's `--wait` succeeded with 7 to 12 holders: their failures had been verified, and they were back.
In the first 7.5 minutes a verification now lasts for as long as the peer has been down, at least 4 s, or until another failed peer answers, and it does not lengthen the backoff (`TestVerifiedFailuresCountAgainForLaterKeys`).
That costs about seven retries of each such peer while a client polls. A peer that returns within that time is still missed.

An independent tester (a model) ran one `--wait` while 60 of 100 servers were unreachable. Its verification outlasted the outage, and later calls succeeded with under 15 holders.
A verification of peers that never answered now holds for the keys that were saved before it, and for later ones only for a quarter of the time that such peers have been failing, up to a grace.
A client that keeps adding keys costs about 20 more verifications in a node's first 7.5 minutes (calculated). The test is `TestWaitDuringAPartialOutageMakesNoLaterKeyFindable`.

On an unstable link the coverage now counts each unverified peer as a newcomer.

**Still open.** Peers that return after their failure was verified, or after 7.5 minutes, look like newcomers that no reply can reveal.
