# CALL-10: `/healthz` waited behind slow uploads

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With 128 slow uploads at a limit of 128 connections, `/healthz` had no response after 45 s. The read-only token sufficed.
- **Cause.** Connections in authorized requests are never evicted, and could be all of them.
- **Fix.** Such requests get 11/16 of the connections, the read-only token another 2/16, and removals and take-downs a further 1/16. The rest stays evictable. Stats and metrics are always served.
- **Cost.** A request beyond its share, 1,408 concurrent ones at the default limit, gets 429 at once instead of waiting to be accepted.
- **Test.** `TestSlowUploadsLeaveConnectionsForHealthChecksAndRemovals`.
