# KB66: restored keys whose records are about to expire become unfindable (open)

**Found by** `virtual/restore`, in [1 of 46 runs](../checks/flaky-tests.md).

**Symptom.** That scenario passes, in one run each at 1,600 and 1,400 bytes/s. In both, 407 keys were unfindable after they had been findable, before P2 applied to them.
That is more than the 5 to 267 after its fix, and the difference was not traced.
If 600 keys return 10 minutes before their records begin to expire, and the link needs 3 h for them, 6.5% of the checks fail P2.

**Cause.** The earlier records make such a key findable at once. The lane sends by position, and not by expiry.

**Fix.** None is possible where the records expire faster than the link renews them. A lane that sends by deadline would shorten the dip, and was not built.

**Test.** The expected failure `open/restore-near-expiry`.
