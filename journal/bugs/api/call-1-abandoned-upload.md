# CALL-1: an interrupted dataset upload was applied after a later, confirmed call

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** During a backlog, two uploads got Ctrl-C, and a final replacement or removal succeeded. An interrupted upload then overwrote it
  in 4 of 100 replacements and 8 of 80 removals.
- **Cause.** The lock of a name woke its waiters in random order. net/http notices a closed connection only after the end of the body, which a waiting handler has not read.
- **Fix.** The lock is a queue, which an upload joins before it waits for anything else. Every write polls its socket for a FIN or a reset: at its start,
  at the end of its body and every 250 ms. That also stops an abandoned provide that the kernel had buffered. The client resets the connection of an upload, because a FIN queues behind unread data.
- **Failed attempt.** Polling on read routes too answered a half-closed `GET /v1/stats` with 503, as a later tester found (`TestHalfClosedClientCanReadStats`).
- **Limit.** Another client's FIN can stay behind full socket buffers. Its upload then keeps its turn until the node has read that far, or a removal cancels it.
- **Cost.** Two `poll` calls a request; not measured. A client that closes its sending side before the response counts as gone, which net/http did by chance.
- **Tests.** `TestDatasetCallsRunInOrderOfArrival`, `TestWaitingUploadEndsWhenItsClientDisconnects`, `TestCompleteRequestOfDisconnectedClientIsNotApplied`.
