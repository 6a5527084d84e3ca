# Writers that overlapped kept a replicated table from a new width

- **Found by** the work on moving tables beside overlapping writers, which left this case.
- **How it showed.** Two clients wrote in overlapping transactions of 6 s. Neither a replicated table nor a log of rejected rows reached an added host until they stopped.
- **Cause.** `change_width` needed a moment without writers for these two kinds, and waited at most 2 s for one.
- **Rejected.** A longer wait for that moment. It holds up the feed, and never ends for a client that commits one transaction only once it has written in the next.
- **Fix.** A log takes its new segments beside its writers, since no writer relies on where its rows lie. A replicated table that has met a writer becomes `Copying`: inserts also reach the new copies, which nobody reads.
  When the earlier writers have ended, one transaction replaces what those copies hold at a snapshot by what the source holds at it, with only UPDATE and DELETE locked out. To shrink, the table first gives the copies up, and empties them later.
- **Cost.** A new state in the catalog, at version 5. Below that a replicated table still needs its gap. Updates of such a table wait while it is copied.
- **What remains.** Updaters that hand over to each other in that way still hold off the move of any table, since each needs the lock of an UPDATE for a moment.
  A table with a log's columns and a key still needs a gap between writers. [A writable external table](writers-that-overlap-keep-an-external-table-from-a-new-width.md) no longer does.
- **Tests.** `layout/writers-that-overlap-keep-a-replicated-table-from-a-new-width.py`. `layout/a-replicated-table-stays-narrow-while-a-feed-hands-over.py` grows and shrinks under every kind of write, and compares each copy with a hashed twin.
- **A further cost.** A lone REPEATABLE READ writer of such a table or log now gets 40001 within seconds of a host being added, where the mover used to wait for it.
