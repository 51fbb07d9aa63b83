# PLAN-9: the capacity was wrong at start, offline and after a raised limit

**Found by** independent testers (models) of the capacity and the announcer.

**Symptom.** A starting node saved 6.6 times its capacity. Going offline among 5 peers cut it from 191,472 to 4,074. Raising `--max-bandwidth` a thousandfold did not raise it.

**Cause.** The model took the live peers for the network, and the failures that began an outage for churn. The estimator took the bandwidth limiter for the link.

**Fix.** The peer count includes candidates and the peers that failed since the last answer, and is 21 in a partition. An outage takes back its turnover. A raised limit voids a measurement near the old one.

**Cost.** In a network of under 20 peers, an undialable entry lowers the capacity until its first visit has failed.

**Tests.** `TestLoadAllowsForPeersThatAreNotVisitedYet`, `TestOutageChangesNeitherThePeerCountNorTheTurnover`, `TestRaisedBandwidthLimitVoidsOnlyItsOwnMeasurement`.
