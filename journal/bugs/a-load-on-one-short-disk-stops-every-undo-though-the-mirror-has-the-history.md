# A load on one short disk stops every undo, though the mirror has the history (open)

- **Found by** an independent test of failover, as part of [another bug](one-disk-that-is-short-of-room-stops-every-undo-while-status-says-healthy.md).
- **How it shows.** One disk is 78% full, and a load makes its copy shed history. AS OF and UNDROP give 72000, and `status` says healthy.
- **Cause.** `files_at` gives a final 72000 by its own copy's floor. The leader knows that floor, but `read_route` does not use it.
- **Tried.** History now gives way only to lasting writes, which mended the case of a stray file alone.
- **Left to try.** Route a read of the past to a copy whose floor is below its moment, or try the other copy after 72000.
- **Test.** `failover/a-load-on-one-short-disk-stops-every-undo-though-the-mirror-has-the-history.py`, an expected failure.
