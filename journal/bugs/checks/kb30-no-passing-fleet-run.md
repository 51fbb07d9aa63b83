# KB30: no run with 14 nodes has passed

**Found by** the [fleet runs](../../design/fleet.md) and [the reference fleet](../../design/reference-fleet.md).

**Symptom.** `reference-fleet` failed 2 of 1.4 million checks of P2, and its first half 2 of 986,000 with a later build. In `fleet`, an earlier scheduler failed 247 of 4.4 million.

**Cause.** On a node whose CPU allows few more visits than its probes need, the repairs of a key's 17th to 19th holder [wait for hours](../../design/reference-fleet.md#the-failed-checks) behind a first announcement. Why is not traced.

**Fix.** None is verified at this size. `reference-fleet` needs about 180 core-hours on 33 machines, and `fleet` about 500 on 140.

**Tests.** `reduced/fleet-node` and `reduced/fleet-heal` model one node, and do not show it.
