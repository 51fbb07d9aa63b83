# KB1 and KB52: an old disk confirmed provides before it read the witness

**Found by** the independent promise check (a model), as finding 59.

**Symptom.** A provide right after the start got 200, and only the old disk had its keys. P8 had gained an exception for that.

**Cause.** Calls did not wait for the first read.

**Fix.** They wait for a [conclusive read](owner-1-partial-partition.md), and get 503 `unverified` after 15 s. So do they for one lookup after a pause of the process. The exception is gone, and the promise check asserts the 503.

**Open.** A running node confirms calls for up to 10 s after a take-over, or while it is cut off. An offline node must accept keys, and cannot know of a successor. Its stale message gives the time from which calls may be missing on the owner.

**Cost.** Availability, on purpose: a daemon that restarts without peers refuses provides until `resume --take-over`, and one that restarts after most holders have left does so for 5 minutes. Otherwise the wait is one lookup of at least 20 dials, which a low `--max-dial-rate` stretches.

**Test.** `TestOldDiskAnnouncesNothing` and `TestRunningNodeNoticesTakeOver`. The open case is an expected failure in `TestOldDisksWithoutEvidence`.
