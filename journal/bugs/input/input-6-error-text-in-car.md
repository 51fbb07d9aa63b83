# INPUT-6: error text in a `.car` file replaced its dataset

**Found by.** An independent tester (a model) of the clients.

**How it showed.** A gateway's `failed to resolve /ipfs/CID`, saved as `maps.car`, replaced 5,000 keys by one.

**Cause.** Content that was no CAR was read as a list.

**Fix.** In every command, a file named `*.car` or `*.car.gz` must be a CAR. The error quotes its start.
An independent tester (a model) of the fix piped the same text. The usual forms of a gateway's error are refused in any list; other prose with one CID still reads as a row.

**Cost.** A list must not have such a name.

**Test.** `TestTextInCARFileReplacesNothing`.
