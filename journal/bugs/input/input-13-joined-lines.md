# INPUT-13: a CID directly after other text was ignored

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** `cat *.csv | keysweep sync` of exports without a final line break removed 19 of 400 listed keys. The property test of INPUT-2 found the same by deleting single bytes.

**Cause.** Only a field that starts like a CID had to be one.

**Fix.** A field that ends in a second CID directly after a letter or a digit is an error, and so is a second pin on the line of a pin.
The first version tried two lengths, and refused a row's own CID after `%2F`; an independent tester (a model) showed both.

**Cost.** A file name such as `copyQm...` in another column is refused. A CID that is joined to a comment, or follows punctuation, stays undetected, because it reads as part of a comment or a file name.

**Test.** `TestDamagedListGivesItsKeysOrAnError`.
`TestKeyJoinedToACommentIsNotIgnored` is the expected failure for a comment.
