# PLAN-12: departed peers were taken for an outage (open)

**Found by** an independent tester (a model) of the announcer.

**Symptom.** At 5 dials/s, 220 departed peers got about 1,000 visits, and the floor was missed.

**Cause.** The second round of canaries confirmed an outage while the first still waited for the dial rate. The next answer then made the departed peers live again.

**Attempt, not merged.** The first round ends one period after its last dial. It includes the peer that answered last, because after a mass departure a random live peer has probably left too.

**Why it is open.** The attempt kept the verdicts of 31 written scenarios, but was not run on the generated ones. It ended the false outages, but the floor was still missed in one run.

**Cost of the attempt.** At a low dial rate a real outage is reported later, by the dials of one round.

**Expected failure.** `TestCanariesThatWaitForTheDialRateConfirmNoOutage`.
