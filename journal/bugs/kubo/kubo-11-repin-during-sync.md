# KUBO-11: a sync during a repeated `pin add` removed the DAG's keys

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** 45,716 of 45,717 keys were removed, although nothing was unpinned.

**Cause.** The pinner deletes the old pin, walks the DAG and then adds the new pin.

**Fix.** The plugin wraps the pinner, and lists a pinned root for as long as it is being pinned again.

**Cost.** Two index lookups for each pin. A pin waits while a sync reads the pins, as it did on the pinner's lock.

**Test.** `TestListingDuringRepinHasThePin`.
