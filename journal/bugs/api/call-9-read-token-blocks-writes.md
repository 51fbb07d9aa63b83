# CALL-9: the read-only token could block provides and take-downs

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** During one `POST /v1/findable` of 4.4 MB, which decompressed to a million keys and 4 GiB of blank lines, writes of 5,000 keys waited 30 s and got 429.
- **Cause.** The limit of 128 MiB counted compressed bytes, and both tokens shared one memory budget and one set of concurrency limits.
- **Fix.** The limit also counts decompressed bytes. The read-only token has its own budget, and its own permits for listings, samples and verifies.
- **Cost.** Up to 1.3 million more keys in memory, and twice the concurrent reads, on a node with a read-only token. A gzipped body of over 128 MiB of text must be split. Speed was not measured.
- **Tests.** `TestReadTokenDoesNotDelayTheOtherToken`, `TestBatchLimitCountsDecompressedBytes`.
