# An old disk that returned amid a rollback hung every query

- **Found by** an independent test.
- **How it showed.** An old copy became the primary of a segment that a rollback had begun anew, and could apply no commit.
- **Cause.** The new chain began at commit 0, so the old copy seemed to be ahead of it.
- **Fix.** The new chain begins at the rollback's own commit. Every old copy is behind that, and the leader hands one copy an empty manifest there.
- **Test.** The reproduction of this name. It uses a segment that has no rows in the archive, so the disks need not return at an exact moment.
- **Cost.** Needs cluster version 7. A rollback takes up to a second longer. An old disk that returns is emptied, as any outdated copy is.
