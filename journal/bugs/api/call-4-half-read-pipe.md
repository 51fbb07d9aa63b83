# CALL-4: after a failover, `dataset replace` started again on a half-read pipe

- **Found by** two independent testers (models), of the clients and of the bucket.
- **Symptom.** The command exited with 0 and removed 9,291 of 10,000 listed keys.
- **Cause.** The whole command was repeated if any argument was a regular file, and the dataset's name counted as one.
- **Fix.** Only the upload is repeated, and the parsed input decides: it must be keys and regular files. A file whose inode, size or modification time has
  changed is not read again, because it may be half written. An attempt starts only after the previous one has stopped reading.
- **Cost.** None measured. A command whose file changes during a failover fails.
- **Test.** `TestUploadIsRepeatedOnlyFromUnchangedFiles`.
