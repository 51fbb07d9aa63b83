# STORE-17: a full disk refused a large take-down

## Finding

An independent tester (a model) found it. With no byte free, `keysweep deny` of 30,000 keys always failed, while two commands of 15,000 succeeded.

## Cause

A call is one log record, which must fit one spare segment of 3.5 MiB. The command sends up to 50,000 keys in a call.

## Fix

The command halves a batch that gets `disk-full`. One API call stays atomic, and keeps the limit.

## Alternatives

Not built: a record that spans segments needs a new log format.

## Cost

Up to three refused calls before the first accepted one.

## Tests

`TestBatchIsSplitUntilItFitsFullDisk`.
