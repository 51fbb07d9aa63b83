# CALL-3: behind a buffering proxy, a sync removed the keys provided during it

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `PRODUCER | keysweep sync` through nginx exited with 0, and removed all 500 keys that were provided meanwhile.
- **Cause.** The sync started when its request reached the node, and nginx forwards a request only after the end of its body.
- **Fix.** The client starts the sync with a request without a body, before it reads any input, and then sends the input under that sync's ID.
  It renews the sync every 4 s, and the node drops one that has had neither input nor a renewal for 20 s.
- **Rejected on paper.** A start request that stays open would meet the proxy's read timeout. Letting a new sync displace a waiting one would let a dry run fail a real sync.
- **Limit.** The single request `POST /v1/sync` cannot start before it arrives. Other clients behind such a proxy need the same steps.
- **Cost.** One more round trip. A client that is killed before its input arrives blocks other syncs for up to 20 s. `keysweep sync` needs a node that has the new routes.
- **Tests.** `TestSyncBehindBufferingProxyUndoesNoCall`, `TestStartedSyncLastsWhileItIsRenewed`.
