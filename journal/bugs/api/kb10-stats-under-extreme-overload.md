# KB10 and KB11: three generated seeds violated P6

**Found by** the generated scenarios.

## A mass join: seeds 1298 and 10923

**Symptom.** For a grace after 50 or 60% more peers had joined, the coverage was 0.90 and 0.99, and the findable share 0.77 and 0.85.

**Cause.** With scarce dials or bytes, the node repairs one region after the other, and takes hours to query the last. The estimate allowed only for steady churn there.

**Fix.** Two peers' replies that each name 4 more unknown peers than steady churn explains show a mass join. The ratio of newcomers to known peers
in the parts that replies have spanned since then is assumed for all other parts.

The first version counted a newcomer only if the reply that spanned it was the first to name it. Distant replies name many earlier, so the ratio fell to 0.14 for a true 0.5, and the coverage was up to 0.27 too high.

**Cost.** A join in one region lowers the coverage of the others until a few more replies arrive. A part of the keyspace gives no evidence before its first reply since a restart.

**Test.** `TestCoverageAllowsForTheUnseenPartOfAMassJoin`.

## Every peer in a transfer: seed 10589

**Symptom.** Among 11 peers, the node read as offline for 16 hours, while they acknowledged 4 records a second. It started no other visit in that time.

**Cause.** All live peers had a transfer that lasted for hours. Two departures started the canaries, which skip peers that have a visit, so only departed peers were tried. Only the answer to a query ended an outage.

**Fix.** An acknowledgement ends an outage too. While over half of the live peers are in a transfer, failed canaries confirm one only after two chunk times.

The seed then failed in 4 of 4 runs with a coverage of up to 0.4 and no findable key: the false outages had caused its only queries. Among up to 20 peers the estimate
assumed that a reply reveals every newcomer in time. It now allows for unseen churn after half a grace without a reply. The seed then passed 20 of 20 runs.

**Cost.** In that state a real outage is reported up to a minute later, if the transfers do not time out first. A newcomer still waits until a transfer ends.

**Tests.** `TestNodeStaysOnlineWhileEveryLivePeerHasATransfer`, `TestCoverageAllowsForNewcomersWhileEveryLivePeerHasATransfer`.
