# BUCKET-10: seeding never ended at 2 Mbit/s

**Found by** an independent tester (a model) of replication. There was no owner after 240 s and 58 MB, for a keystore of 8 MB.

**Cause.** Each attempt of an upload had to reach 256 KiB/s. A download had the same defect: no attempt got more than 2 minutes.

**Fix.** A chunk starts with 2 minutes, and any request triples its timeout after an attempt that exceeded it. The fourth attempt for a chunk has 54 minutes.

**Cost.** A chunk's upload on a dead connection is repeated after 2 minutes instead of 36 s. The lease still bounds a commit.

**Test.** `TestSeedingAndRestoreEndOnSlowLink` in `internal/replica`, which fails at 8a274e8.
