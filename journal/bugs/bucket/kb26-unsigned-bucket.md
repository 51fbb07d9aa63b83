# KB26: any writer of the bucket decides what is announced

**Found by** the bucket's author (a model), as a documented limit.

**Symptom.** A process with the bucket's credentials, and without the node's identity, adds a key. The node saves it at its next start.

**Cause.** Objects have checksums, and are neither signed nor encrypted.

**Verdict.** Open, and not attempted, because the fix is a feature: a signed format. The identity key could sign each entry, but the buckets of 8a274e8 are unsigned and must
still open and be readable after a rollback, and a reader that accepts an unsigned entry is not protected. That needs a migration that the operator starts. Even then a writer could delete the newest
entries. Until then, restrict writes to the prefix, and use the store's own encryption.

**Test.** The expected failure `TestWriterWithoutTheIdentityCannotAddKeys`.
