# KB12: with scarce dials the coverage is far too low (open)

**Found by** the estimate's author (a model), in generated scenarios.

**Symptom.** On 100 peers with 2% hourly churn and 4 dials a peer, every key was findable from hour 8 to 30. `estimated_coverage` read 0 to 0.89, or unknown.

**Cause.** The estimate is [a lower bound](coverage-estimate.md) that allows for every departure since a peer's last visit, and visits are hours apart.

**Fix.** None was tried. P6 forbids only overstatement, and a mean in place of the bound broke it.

**Test.** The expected failure `TestCoverageIsNotFarBelowTheFindableShareWithScarceDials`.
