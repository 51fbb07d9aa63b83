# KB30: no run with 14 nodes has passed (never run again)

**Found by** the [fleet runs](../../design/fleet.md).

**Symptom.** An earlier scheduler failed 247 of 4.4 million checks. The current one had announced 67% of the keys at 15.4 h, when its machines were shut down.

**Cause.** Slow transfers after a healed partition, and then probes that took the connections of the first announcement.

**Fix.** Both were changed, and are checked only in virtual time. `scenarios/fleet.yaml` needs about 500 core-hours on 140 machines.

**Tests.** `reduced/fleet-node` and `reduced/fleet-heal`, which model one node.
