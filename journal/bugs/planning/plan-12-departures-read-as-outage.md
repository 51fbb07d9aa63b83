# PLAN-12: departed peers were taken for an outage

**Found by** an independent tester (a model) of the announcer.

**Symptom.** At 5 dials/s, 220 departed peers got about 1,000 visits, and the floor was missed.

**Cause.** The second round of canaries confirmed an outage while the first still waited for the dial rate. The next answer then made the departed peers live again.

**Fix.** The first round waits for a free session, and ends one period after its last dial. It begins with the peer that answered last, because after a mass departure a random live peer has probably left too.

**Cost.** One more dial for each suspected outage. At a low dial rate a real outage is reported later, by the dials of one round.

**Tests.** `TestCanariesThatWaitForTheDialRateConfirmNoOutage`, `TestFirstCanaryIsThePeerThatAnsweredLast`.

The tester's script changes `--bootstrap`, so since [PLAN-6](plan-6-changed-bootstrap.md) it passes without visiting a departed peer. A model that wrote no fix made a copy that keeps the former
bootstrap peer, takes over, and requires those visits. Two runs had no false outage and reached every key in 95 and 102 s. At 8a274e8 two runs had 5 and 38 false outages, and the second missed the floor.
