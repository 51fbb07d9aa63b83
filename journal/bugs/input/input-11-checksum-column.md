# INPUT-11: a CSV file with checksums was refused

**Found by.** An independent tester (a model) of the clients.

**How it showed.** One hexadecimal digest in 4,096 starts with `baf`, and was reported as a mistyped CID.

**Cause.** Only the first three characters were compared.

**Fix.** A field with the form of a digest is neither a key nor a mistyped one. That includes base64 and base32, which can start with `Qm` or decode as a bare multihash.

**Cost.** One regular expression for each long field; bare CIDs are not affected. Not measured.

**Test.** `TestChecksumColumnsAreNotKeys`.
