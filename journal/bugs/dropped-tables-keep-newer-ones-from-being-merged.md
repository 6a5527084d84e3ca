# Dropped tables kept newer ones from being merged

- **Seen:** After a table of many partitions with small files was dropped under an open snapshot, no newer table's small files were merged.
- **Cause:** A primary reported the 16 oldest storages that wanted merging. It cannot tell that one has been dropped, and the leader passes over those.
- **Fix:** It reports the eight that changed last, and eight of the others by lot.
- **Test:** The reproduction.
- **Cost:** None.
