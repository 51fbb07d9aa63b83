# KUBO-12: a sync emptied a file that was being written

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** `files write` succeeded, and the file had 0 bytes.

**Cause.** The listing called `FlushMemFree`, which drops the cached directories that a writer still refers to.

**Fix.** The listing only reads the root's node.

**Cost.** A sync frees no memory of MFS.

**Test.** `TestListingKeepsMFSWriteInProgress`.
