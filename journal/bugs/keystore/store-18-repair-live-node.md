# STORE-18: repair ran on the directory of a running node

## Finding

An independent tester (a model) found it. `repair` exited with 0 beside a daemon that was waiting for its bucket, which then replaced its intact keystore.

## Cause

Repair took only the keystore's lock, which a waiting daemon does not hold.

## Fix

It first takes the data directory's lock.

## Alternatives

None was built.

## Cost

None.

## Tests

`TestRepairRefusesLockedDataDirectory`.
