# PLAN-13: a resend takes keys out of renewal and repair (open)

**Found by** independent testers (models) of the announcer and the call history.

**Symptom.** With a resend every 8 s, a quarter of 1,000 saved keys had expired after one TTL. After one resend and a restart, up to 46% of the keys fell under 15 holders.

**Cause.** A resend saves the key under a new sequence, so it is held like a new one. Renewals and repairs omit held keys, and each resend makes the transfers begin again at the lowest position.

**Why it is open.** Watermarks release keys only in the order of their commits, so releasing resent keys at once would release the whole backlog before them.
A fix has to keep the key's sequence and save the resend separately, which changes the keystore's format. That was not built. [Counting resent keys in the backlog](plan-7-hidden-backlog.md) does not help.

**Test.** `TestRepeatedResendKeepsTheFloor`, an expected failure.
