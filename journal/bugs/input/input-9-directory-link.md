# INPUT-9: a subdirectory that became a link lost its datasets

**Found by.** An independent tester (a model) of the clients.

**How it showed.** 6,000 of 18,000 keys were removed, although every file was readable at its path.

**Cause.** The walk follows no link to a directory, and absence from the walk counted as proof.

**Fix.** Each dataset that the walk did not meet is looked up by its path, and treated as any other file if it exists. A link without a target, as to an unmounted disk, is a failure.

**Cost.** One `stat` for each such dataset.

**Test.** `TestDatasetBehindDirectoryLinkStays`.
