# STORE-16: provides used the log that is reserved for removals

## Finding

An independent tester (a model) found it. Without free inodes the node accepted 490,000 keys, and then refused a remove and a denial.

## Cause

The reserve was judged by free bytes alone, and any commit could take a spare segment.

## Fix

From the first use of a spare until the spares are allocated again, the store is overloaded and refuses new keys.

## Alternatives

None was built.

## Cost

The call that meets the error still takes part of one spare. Speed: not measured.

## Tests

`TestPutLeavesSparesToRemovals`.
