# STORE-3: a sync deleted the keys of lost datasets

## Finding

An independent tester (a model) of the keystore found it. With one bit flipped in the block of the dataset rows, a routine sync deleted 49,897 intact keys, reported `removed: 0` and cleared the damage.

## Cause

The datasets were absent from the listing, so none counted as damaged. The sync then released every hold without a generation, after its counts and its guards.

## Fix

The comparison counts the keys that only lost generations hold. By default they count as `held`, stay saved, and keep the damage listed. With `allow_shrink` they count as `removed`, in the dry run too. The release stops if any shard is salvaged meanwhile.

The same mistake elsewhere: a sync cleared the damage while an upload that predated it was still unlisted, and the removal of a dataset skipped the keys of a lost manifest.

## Alternatives

Rejected by reasoning: the shrink guard alone lets a routine sync delete lost datasets that hold under half of the keys. Listing lost generations under invented names would put those names into the API.

## Cost

Speed: not measured. Healing needs `--allow-shrink` if a lost dataset is not written again with all its keys.

## Tests

`TestSyncCountsAndGuardsKeysOfLostDatasets`, `TestUploadThatPredatesDamageKeepsItReported`, `TestRemovalFindsKeysOfLostManifest`, `TestCatalogDamageIsNeverWidenedOrHidden`.
