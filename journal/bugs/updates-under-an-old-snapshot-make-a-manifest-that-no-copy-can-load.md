# Updates under an old snapshot made a manifest that no copy could load

**How it showed.** After some thirty large UPDATEs beside a long report, a lost host stopped the segment's commits for good, and a restarted copy could not read its own log.

**Cause.** Only deletes that the horizon had passed were paged. Newer deletes, a patch's changed rows and a compaction's rows left behind stayed in memory. A checkpoint has all of a file's deletes in one record, which was read whole.

**Fix.** Every bitmap that a store keeps is a `RowSet`: a count in memory, and rows that may be in the page file. A statement places each as it makes it, and a mirror as it receives it. Applying a commit needs only the counts.
Combining statements and checking for conflicts now happen outside the store's lock, and a check reads only the deletes that are newer than its snapshot.
`long_records.rs` writes a long record in two passes, and reads a file's deletes one at a time, straight into the page file.

A log of 590 MiB then showed three more faults. A new mirror that was reading or writing its manifest was taken for stalled, so it now reports that as progress. A long checkpoint looked like a stuck disk, so it is flushed in steps.
And the reader's first request had the log rewritten under it, which spoiled the read, and could do so every 10 s for ever. A long log is now rewritten only for a reader that starts over, and the more rarely the longer it is.

An independent review found that a row then counted twice if both an open transaction and a later commit had deleted it, so that a scan could skip its file. Those two sets are now merged.

**Tests.** The reproduction, and `storage/tests/store/paging.rs`. By hand: a folder that 220bd883 left with a log of 158 MiB opened in 1.3 s, with peaks of 72 MiB and the right rows.

**Cost.** No format changed. A scan merges a file's recent deletes itself, where the listing once did so for all scans. A mirror hands each write set to a blocking thread. A record of over 1 MiB is encoded twice.

**Left.** Each statement's deletes from a file still take 120 bytes until the horizon passes them, which [the limit on files](many-small-files-fill-a-segment-and-every-query-fails.md) bounds. The log still grows under an old snapshot, but [commits no longer wait for it](commits-wait-over-a-minute-for-a-large-manifest.md).
