# STORE-7: a lost copy of the denials was never rewritten

## Finding

An independent tester (a model) of the keystore found it. One flipped bit lost a copy, a sync cleared the damage, and a second flipped bit ended all 20 take-downs.

## Cause

Nothing compared the two copies.

## Fix

After each load that finds damage or a difference, the cleanup rewrites the rows in one commit. That also covers a store that lost its copy under an earlier build. A sync and `repair --accept-loss` do it before they clear the damage.

## Alternatives

Rejected by reasoning: rewriting the copy inside the salvage does not help a store that has already lost one.

## Cost

Speed: not measured. Commits wait while both copies are read.

## Tests

`TestLostCopyOfDenialsIsRestored`, `TestCatalogDamageIsNeverWidenedOrHidden`.
