# PEER-5: `verify` made batch peers refuse the node's announcements

**Found by.** An independent tester (a model) of the lookup peer and of retrieval.

**Symptom.** During two `verify` commands, `provide --wait 120s` of one key timed out, and peers refused transfers with "too many
concurrent streams".

**Cause.** Every query opened a batch stream in advance, and a peer admits 8 per provider.

**Fix.** Open. `runQuery` should prepare the stream only for FIND_NODE, which `verify` does not send.

**Test.** `TestOnlyFindNodeOfRecordSessionPreparesBatchStream` in internal/wire is the expected failure.
