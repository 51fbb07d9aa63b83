# KUBO-25: a load check found unsaved keys under `pinned+mfs`

**Found by** an independent tester (a model), whose load script left 21 keys unsaved. A repeat left 34, and all 34 were chunks of `ipfs files write`.

**Cause.** The check was wrong. It expected the output of `ipfs refs -r` on the MFS root, but without `+unique` Kubo walks MFS with its UnixFS fetcher,
which stops at each file. With five such files and recording servers, stock Kubo v0.43.2 and the plugin each announced 5 files and 0 chunks under `pinned+mfs`,
and 5 files and 5 chunks under `pinned+mfs+unique`.

**Decision.** The plugin selects the keys as stock Kubo does, so it is unchanged, and the guide now names the difference. Listing the chunks would
multiply the keys of a node that switches to the plugin, and could put it over its capacity.

**Review.** A second developer (a model) confirmed the verdict. Stock Kubo and the plugin got the same pin and MFS tree, with small, multi-chunk and copied files, and their servers recorded the announced keys:

| Strategy | Stock Kubo | Plugin | Original check expects | Corrected check expects |
|---|---|---|---|---|
| `pinned+mfs` | 17 | the same 17 | 34 | the same 17 |
| `pinned+mfs+unique` | 34 | the same 34 | the same 34 | the same 34 |

Stock Kubo would thus fail the original. The corrected check lists MFS to a depth of 2 without `+unique`, which is where its workload puts every file. It is as strict: it still requires
equal sets, so it now also fails on a saved chunk. With it, one round of 5 faults had no violation in 459 saved and 164 removed keys. Neither check models `+entities`.

**Test.** The cases `mfs` and `mfs+unique` of the interop test of the strategies.
