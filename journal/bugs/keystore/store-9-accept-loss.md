# STORE-9: accepting a loss left keys that could not be removed

## Finding

An independent tester (a model) of the keystore found it. After `repair --accept-loss`, a dataset of 5,000 keys reported 40, and 2,945 keys outlasted its removal, a sync and a remove.

## Cause

The option cleared the damage and left the holder rows of the lost generation. The next dataset reused that ID.

## Fix

IDs are not reused (STORE-8). The option deletes the rows of lost generations, whose keys stay as plain keys, deletes the holds on lost keys, and recounts each dataset. It does so without listed damage too, so running it again cures a store in this state.

## Alternatives

Rejected by reasoning: removing the keys of lost datasets would widen the loss that the operator accepted.

## Cost

Speed: not measured. The option reads a store with datasets once more.

## Tests

`TestAcceptedLossLeavesNoUnremovableKey`.
