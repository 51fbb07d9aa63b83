# KUBO-25: a load check found unsaved keys under `pinned+mfs`

**Found by** an independent tester (a model), whose load script left 21 keys unsaved. A repeat left 34, and all 34 were chunks of `ipfs files write`.

**Cause.** The check was wrong. It expected the output of `ipfs refs -r` on the MFS root, but without `+unique` Kubo walks MFS with its UnixFS fetcher,
which stops at each file. With five such files and recording servers, stock Kubo v0.43.2 and the plugin each announced 5 files and 0 chunks under `pinned+mfs`,
and 5 files and 5 chunks under `pinned+mfs+unique`.

**Decision.** The plugin selects the keys as stock Kubo does, so it is unchanged, and the guide now names the difference. Listing the chunks would
multiply the keys of a node that switches to the plugin, and could put it over its capacity.

**Test.** The cases `mfs` and `mfs+unique` of the interop test of the strategies.
