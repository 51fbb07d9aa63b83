# KB63: the failover checker did not judge records

**Found by** the run in [ownership](../../design/ownership.md): the checker read only the API, and only 11 of 31 failovers had writes.

**Fix.** The MinIO test records what its lookup peer receives. Every saved key must arrive, and again after a final `resend --all`. No removed key may arrive over 20 s after its remove.
`keysweep-sim failover` hosts no peers, and still judges only the API.

**Result.** One run of `scripts/test-failover.sh -rounds 5` on a saturated machine had 30 failovers and 5 bucket outages under writes, 93,560 acknowledged keys,
no failed call and no violation. That build had the first attempt at [BUCKET-13](bucket-13-partition-during-upload.md), and not its fix.

**Test.** `TestCheckFindsMissingAndRemovedRecords` in `internal/sim/failover` shows that each check can fail.
