# CALL-5: a resend during a sync kept the keys that the sync omits

- **Found by** two independent testers (models), of the keystore and of call histories.
- **Symptom.** After a sync had returned 200, the unlisted keys that were resent during it were still saved and renewed.
- **Cause.** The sync took any key with a sequence after its start for a provided one. A resend renumbers a key too.
- **Fix.** Every provide during a sync records an override, also for a new key, and only an override spares a key. The comparison collects
  the unlisted keys with a later sequence and counts those without an override, so the dry run and the shrink guard stay exact.
- **Rejected on paper.** Remembering which commits were resends: a key that is provided and then resent would count as removed, and could trip the guard.
- **Cost.** One 14-byte scratch record for each new key that is provided during a sync. Speed was not measured.
- **Test.** `TestResendAndAllowDoNotOverrideSync` resends in each of the four phases. Without the fix the plan counts 0 removals instead of 80.
