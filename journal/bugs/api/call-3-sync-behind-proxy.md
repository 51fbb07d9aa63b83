# CALL-3: behind a buffering proxy, a sync removed the keys provided during it

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `PRODUCER | keysweep sync` through nginx exited with 0, and removed all 500 keys that were provided meanwhile.
- **Cause.** The sync started when its request reached the node, and nginx forwards a request only after the end of its body.
- **Fix.** The client starts the sync with a request without a body, before it reads any input, and then sends the input under that sync's ID.
  It renews the sync every 4 s, and the node drops one that has had neither input nor a renewal for 20 s.
- **Rejected on paper.** A start request that stays open would meet the proxy's read timeout. Letting a new sync displace a waiting one would let a dry run fail a real sync.
- **Open for the single request `POST /v1/sync`.** Take a provide that is confirmed while the proxy buffers the sync, and one that is confirmed just before a short sync starts.
  The node receives the same bytes at the same times in both cases, but must keep the key in the first and remove it in the second. nginx adds no time of arrival, and refusing
  every sync that may have passed a proxy would break the documented request. Such clients need the steps above, or `proxy_request_buffering off` with `proxy_http_version 1.1`.
- **Second attempt.** The node cannot answer both cases, but it can refuse both, and only when they can occur: the request shows a proxy, its length is known, which a streaming proxy's often is not, and a provide or a remove ended within
  the last hour. It then gets 409, and `trust_proxy=true` restores the old behaviour. This breaks the documented request for a busy node behind a proxy, in exchange for no silent loss. Keeping the keys of the last hour's calls instead was rejected:
  that is 144 million keys at the reference rate, and it would keep keys that the list rightly omits. A proxy that leaves no trace, as in the expected failure, is still not detected.
- **Cost.** One more round trip. A client that is killed before its input arrives blocks other syncs for up to 20 s. `keysweep sync` needs a node that has the new routes.
- **Tests.** `TestSyncBehindBufferingProxyUndoesNoCall`, `TestStartedSyncLastsWhileItIsRenewed`, `TestPlainSyncThroughAVisibleProxyIsRefusedAfterARecentProvide`. `TestPlainSyncBehindBufferingProxyUndoesNoProvide` is an expected failure.
