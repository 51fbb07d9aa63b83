# PLAN-36: a link that flapped was blamed on the peers

**Found by** an independent tester (a model) of the fixes.

**Symptom.** After three outages of 0.1 s, 0.05 s apart, over a quarter of 80 healthy peers stayed failed, and `--wait` succeeded for keys with under 15 holders.

**Cause.** The retries of [PLAN-17](plan-17-short-outage-blames-peers.md) ran into the next outage, and a second failure counted as proof.

**Fix.** A peer that fails again after another of its series has answered can join the next series, up to its fourth failure. The second sample waits for 2 s, so that one outage does not fail both.
For 75 s before and after such an answer, every failure of a live peer is retried, because short series add up.
In the model, 8 of 40 seeded patterns of three outages left 18 to 44 peers failed before, and none left over five after.

**Failed attempts.** Without those 75 s the model passed, but the script still ended with 18 failed peers. The same rules for candidates lowered the fewest holders of the transcript `bad_peers` from 20 to 18 at its first check. They apply only to peers that have answered.

**Cost.** After a real mass departure `--wait` ends 2 s later. Peers that departed in a series with an answer or in the 75 s around it get up to four early retries.

**Limit.** A link that flaps for longer can fail both samples.

**Tests.** `TestFlappingLinkMakesNoKeyFindable`, `TestFewFailuresAfterAShortOutageAreRetriedAtOnce`.
