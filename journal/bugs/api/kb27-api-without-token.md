# KB27: the API is plain HTTP, and open to local users without a token

**Found by** the API's author (a model), as a documented limit.

**Symptom.** With default settings, any local user can replace all keys.

**Verdict.** Open, and not attempted. A loopback TCP connection carries no portable proof of its user, so the default would need a generated token or a Unix socket.
Either breaks every script, health check and Prometheus job that follows the released guide, and TLS is a feature. The node already refuses to listen beyond loopback without a token,
and refuses browsers' cross-origin requests.

**Test.** The expected failure `TestDefaultAPIRefusesWriteWithoutCredentials`.
