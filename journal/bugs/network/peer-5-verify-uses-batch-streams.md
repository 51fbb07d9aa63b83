# PEER-5: `verify` made batch peers refuse the node's announcements

**Found by.** An independent tester (a model) of the lookup peer and of retrieval.

**Symptom.** During two `verify` commands, `provide --wait 120s` of one key timed out, and peers refused transfers with "too many
concurrent streams".

**Cause.** Every query opened a batch stream in advance, and a peer admits 8 per provider.

**Fix.** Only FIND_NODE opens one in advance, and not in the sessions of the witness. `verify` sends only GET_PROVIDERS.

**Cost.** A visit that starts with an audit can take one more round trip before its transfer. Not measured.

**Test.** `TestOnlyFindNodeOfRecordSessionPreparesBatchStream` in internal/wire, which failed without the fix.
