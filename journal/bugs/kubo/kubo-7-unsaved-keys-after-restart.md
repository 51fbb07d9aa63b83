# KUBO-7: after a restart, unsaved keys counted as 0

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** 8,585 unsaved keys were not shown, and the node said that it kept up.

**Cause.** The count was in memory, and a refused sync added nothing to it.

**Fix.** A failed sync raises the count to the keys that it was refused.

**Cost.** The count was 0 until the first sync, a minute after the start. [KB8](kb8-unsaved-keys-under-overload.md) closed that.

**Test.** `TestKeysThatASyncCannotSaveAreCounted`.
