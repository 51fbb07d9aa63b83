# CALL-16: `verify CID` exited with 0 for a removed key

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** While a removed key's records had not expired, the command printed `saved no` and succeeded.
- **Cause.** The exit code covered the lookup, the addresses and the fetch, and not the step `saved`.
- **Fix.** For one CID, the command exits with 3 unless a node has saved the key, or with 4 if a node that may have it did not respond.
- **Cost.** None. A list of keys is still judged by the lookups alone.
- **Test.** `TestVerifyOfOneKeyRequiresItToBeSaved`.
