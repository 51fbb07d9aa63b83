# CALL-12: through a failover, `keys` hung and `dataset sync` failed

- **Found by** two independent testers (models), of the clients and of the bucket.
- **Symptom.** With the owner paused during the response, `keys` was still blocked after 150 s. `dataset sync` exited with 4 if a file had over 50,000 blocks.
- **Cause.** The client watched for a new owner only until the response's header. An upload was repeated only if an argument was a regular file, and a directory is none.
- **Fix.** The watch lasts until the end of the response. An interrupted listing is requested again, and skips what it has yielded: keys by their
  position, datasets and denials by a set of names. Each streamed file of `dataset sync` is repeated by itself.
- **Cost.** With several addresses, one SHA-256 for each listed key, and the names of a listing in memory. Not measured.
- **Tests.** `TestInterruptedListingFailsOrIsCompleted`, `TestDirectorySyncRepeatsStreamedFile`.
