# CALL-15: eight routes ignored unknown parameters

- **Found by** two independent testers (models), from a lead of a third.
- **Symptom.** `GET /v1/keys?dataset=maps` listed all keys, and a backup with `dry_run=true` was written.
- **Cause.** Those handlers did not parse their query strictly.
- **Fix.** Every `/v1` route answers an unknown parameter with 400.
- **Cost.** A client that adds a parameter to defeat caches must drop it. Responses have `Cache-Control: no-store`.
- **Test.** `TestReadRoutesAndBackupRefuseUnknownParameters`.
