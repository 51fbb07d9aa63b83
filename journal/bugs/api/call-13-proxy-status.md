# CALL-13: a proxy's 502 for one dead daemon failed every command of a pair

- **Found by** two independent testers (models), of the clients and of the bucket.
- **Symptom.** With a healthy owner, 6 of 6 commands exited with 1 and `Bad Gateway`.
- **Cause.** The client took only 503 and a missing response for a failover, and any other error of one node ended its search for the owner.
- **Fix.** 502, and statuses from 504 on, count as no response. The search also passes over a 500.
- **Cost.** With one address, such a status gives exit code 4 instead of 1.
- **Test.** `TestProxyErrorOfOneReplicaDoesNotFailCommands`.
