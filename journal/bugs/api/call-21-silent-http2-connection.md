# CALL-21: the client kept using a dead HTTP/2 connection

- **Found by** a model that read the API client. It was not shown on the real programs.
- **Symptom.** In a test, 45 requests in a row timed out on one silent connection. Behind a TLS proxy, a search for the owner would do the same after a partition.
- **Cause.** Requests share one HTTP/2 connection, and a timeout resets only its own stream.
- **Fix.** A connection that is silent for 10 s gets a ping, and is closed if that has no answer within 20 s.
- **Cost.** One ping in 10 s during a long wait.
- **Test.** `TestSilentHTTP2ConnectionIsReplaced`.
