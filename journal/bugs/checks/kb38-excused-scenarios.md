# KB38, KB39: keys become unfindable with scarce dials or under 20 peers (open)

**Found by** the [generated scenarios](../../design/generated-scenarios.md), which excuse these failures of P2 as `overload` and `small`: 46 and 5 of 1,000 seeds.

| ID | Cause | Verdict | Expected failure, without the exception |
|---|---|---|---|
| KB38 | The churn needs more dials, connections or bytes than the limits allow. A first load is accepted before the node has measured any of them | [PLAN-24](../planning/plan-24-spare-renewals-starve-repairs.md) reduced the failed checks of one seed, and [PLAN-9](../planning/plan-9-wrong-capacity.md) the first load. Nothing else was tried | `open/scarce-dials-churn` |
| KB39 | With under 20 peers, a key can lack at most four of them, and none up to 15. A newcomer lacks it until the node's next reply names that peer | No fix is possible for the time right after a join, because a peer does not tell the node that it has joined. No change to shorten that time was tried since [the last ones](../../design/coverage-estimate.md#tiny-networks) | `open/small-network-joins` |
