# PLAN-14: announced or removed keys filled the priority lane

**Found by** independent testers (models) of the call history and the capacity.

**Symptom.** After 660 priority provides of the same 100 keys, new ones were refused or waited. Removed priority keys took most of a core for 90 s.

**Cause.** The lane kept duplicates, keys that all holders had, and removed keys.

**Fix.** It takes none of the first two, and the keystore reports the positions of deleted keys.

**Cost.** Up to 256 KiB for those positions. Beyond 65,536 deletions between two reads of the changes, the others stay until their release.

**Tests.** `TestRepeatedPriorityKeysTakeNoLaneRoom`, `TestRemovedKeysLeaveThePriorityLane`.
