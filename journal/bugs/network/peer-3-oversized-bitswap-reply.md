# PEER-3: one Bitswap reply held any number of blocks

**Found by.** An independent tester (a model) of the lookup peer and of retrieval.

**Symptom.** A client that sent want-block for keys whose want-have was still queued got one reply of 84 MB, which clients reject.

**Cause.** boxo queues a want-have with a block size of 0, and keeps that size when it merges a want-block into the task. The task
then counts against no limit.

**Fix.** The server answers want-have itself, from the keystore, and the engine gets only want-block and cancel. Cancelling the
want-have before each want-block was rejected without a trial: a full wantlist or a second stream would get past it.

**Cost.** A stream's next message is read after the reply to its want-haves is written. Not measured.

**Test.** `TestWantBlockAfterWantHaveGetsOneBlockPerReply` in internal/bitswapserver: 16 blocks in one reply without the fix.
