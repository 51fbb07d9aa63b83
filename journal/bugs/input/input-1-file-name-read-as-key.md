# INPUT-1: a file name was read as a key

**Found by.** An independent tester (a model) of the clients.

**How it showed.** `sync *` over files named `01` to `12` never opened `11`, and removed its 2,000 keys with exit code 0.

**Cause.** A bare key had precedence over a file, and `11` is the base58 form of the empty identity multihash.

**Fix.** An argument under 8 characters is never a key, so a missing file `11` is an error too. A longer one that is both a file and a key is refused.
Preferring the file was rejected: after `ipfs get CID`, `deny CID` would read the content as a list. Preferring the key, as documented, loses the keys of CAR files named by their root.

**Cost.** `provide CID` fails in a directory that has a file of that name; the error gives both spellings. A directory of that name does not matter.

**Test.** `TestFileNameIsNeverTakenAsKey`.
