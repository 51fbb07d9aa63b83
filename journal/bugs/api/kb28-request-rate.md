# KB28: a lookup peer did not limit the rate of scans

**Found by** the lookup peer's author (a model), as a documented limit.

**Symptom.** A RENEW of a few dozen bytes makes the peer read all records of its sender, up to 10 million, and the sender could repeat it on 8 streams.

**Cause.** The quotas bounded the work of one request, and nothing bounded their number.

**Fix.** A leaky bucket for each provider counts the records that its requests read. It holds 32 full scans, and drains one a minute or 50,000 records a second,
whichever is more. A request over the limit waits outside all locks while the peer sends PROGRESS. A refusal was rejected, because a node takes it for a failed peer.
A limit on the number of requests was rejected, because a bulk load needs thousands of cheap ones.

**Cost.** A provider that scans all its records over 32 times in a row is slowed. Many identities get one bucket each, so all 256 streams together can still read 12.8 million records a second.

**Test.** `TestRateOfFullScansIsLimited`, `TestLargeProviderScansOncePerPeriod`.
