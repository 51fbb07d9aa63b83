# PLAN-13: a resend took keys out of renewal and repair (one case is open)

**Found by** independent testers (models) of the announcer and the call history.

**Symptom.** With a resend every 8 s, a quarter of 1,000 saved keys had expired after one TTL. After one resend and a restart, up to 46% of the keys fell under 15 holders.

**Cause.** A resend saves the key under a new sequence, so it is held like a new one. Renewals and repairs omit held keys, and each resend makes the transfers begin again at the lowest position.

**Fix.** A resend holds its keys only if they, the backlog and the overlapping resends need at most half a grace. Otherwise the keys also enter the priority lane, which repairs them.
If they do not fit it, no key gets a new sequence, and all records become due, as after `resend --all`. The two scripts then had no expired key, and at most 4% under 15 holders.

**Rejected on paper.** Releasing resent keys at once gives every peer the same deficit, which hides that of a newcomer. Backdating only their positions makes each ledger as large as the call.

**Cost.** A large resend sends the records of all keys, and each resend looks its keys up twice.

**Still open.** The lane is not saved, so a restart behind a long backlog leaves the resent keys held until their release. So does a bulk load that follows a resend at once.
A fix has to save the resend apart from the key's sequence, which changes the keystore's format.

**Tests.** `TestLongResendKeepsItsKeysInRepair`, `TestResentKeysAreHeldForAtMostHalfAGrace` and `TestOverlappingResendsAddUp`; `TestResentKeysAreNotHeldBehindABacklogAfterARestart` is an expected failure.
`TestRepeatedResendKeepsTheFloor` was removed with this fix. Its return showed [PLAN-50](plan-50-repeated-resends-starve-keys.md) and [PLAN-51](plan-51-slow-peers-read-as-congestion.md).
