# INPUT-15: an unreadable `lost+found` made `dataset sync` write nothing

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** A user other than root could not sync the root of an ext4 volume.

**Cause.** The first error ended the walk.

**Fix.** An unreadable subdirectory is a failure like an unreadable file, which stops only the removals. A `lost+found` without permission is skipped.

**Cost.** None.

**Test.** `TestUnreadableSubdirectoryStopsOnlyRemovals`, with a path that is too long, because permissions do not stop root.
