# STORE-13: each restart on a full disk used a spare segment

## Finding

An independent tester (a model) of the keystore found it. Removes were refused at the fifth restart, after under 1 KiB of the 14 MiB.

## Cause

A process always started a new segment, and abandoned the allocated blocks of the last one.

## Fix

While a spare is missing, a process continues the last segment, after it has zeroed and synced whatever follows the last record.

## Alternatives

None was built.

## Cost

Speed: not measured.

## Tests

`TestRestartsOnFullDiskContinueInOneSpare`.
