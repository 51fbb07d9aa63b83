# PEER-2: `verify --fetch` dropped the codec of a path or a URL

**Found by.** An independent tester (a model) of the lookup peer and of retrieval.

**Symptom.** A dag-pb CID given as `/ipfs/CID`, `ipfs://CID` or a gateway URL was requested as a raw CID, and reported as not
fetched.

**Cause.** `parseSingleKey` decoded only a bare CID.

**Fix.** `keyinput.RestoreCID` locates the CID with the function that the parser of references uses.

**Cost.** None.

**Test.** `TestSingleKeyKeepsItsCodecInEveryForm` in internal/cli, which failed without the fix.
