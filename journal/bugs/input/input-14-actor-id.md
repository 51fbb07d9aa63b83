# INPUT-14: a Filecoin actor ID was read as a CID

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** A CSV file with the provider `f01234500` was refused, and a row of it without a CID passed.

**Cause.** That text is a base16 CID with an empty digest.

**Fix.** Among other fields, a base16 CID needs 20 characters.

**Cost.** None.

**Test.** `TestFilecoinActorIDIsNotAKey`.
