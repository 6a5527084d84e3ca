# A load on one short disk stops every undo, though the mirror has the history

- **Found by** an independent test of failover, as part of [another bug](one-disk-that-is-short-of-room-stops-every-undo-while-status-says-healthy.md).
- **How it shows.** One disk is 78% full, and a load makes its copy shed history. AS OF and UNDROP give 72000, and `status` says healthy.
- **Cause.** `files_at` gives a final 72000 by its own copy's floor. The leader knows that floor, but `read_route` does not use it.
- **Tried.** History now gives way only to lasting writes, which mended the case of a stray file alone.
- **Fix.** A primary that alone has shed history switches over with its mirror after 5 s, and leads again only when it has room and has fetched the history back. A mirror that has shed more than its primary gets no reads.
- **Rejected.** Routing reads of the past to the mirror. UNDROP, CLONE and every transaction that writes run on the primary.
- **Test.** The reproduction of this name.
- **Cost.** Two switchovers, which wait for open writers. Until the first, those moments still give 72000.
