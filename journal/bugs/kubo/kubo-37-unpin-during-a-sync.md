# KUBO-37: a key that was pinned and unpinned just before a listing outlasted it

**Found by** an independent tester (a model) of the plugin.

**Symptom.** Content that was added and unpinned in the minute before a periodic listing stayed announced until the following one, although the guide said "the next sync".

**Cause.** A periodic sync begins a minute before its listing, and keeps every key that is provided while it runs. That protects the keys of a pin in progress, which no listing has yet. The guide did not say when a sync begins.

**Decision.** The guide now does, and the code is unchanged. Removing an unpinned root at the end of that sync would miss the blocks below it and those of MFS, and a second sync after each unpin would double the listings of a busy node.
`ipfs routing reprovide` replaces the waiting sync and removes the keys at once.
