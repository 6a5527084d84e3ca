# A replicated table that was compacted while a host was added had its rows twice

**Found** by an independent test of growth.

**Showed.** With no fault, 7 of 28 tables of 300 rows had 600 on the new segment. `count(*)` differed from run to run, and joins doubled that segment's rows.

**Cause.** The mover catches up the rows in files that are newer than its first pass. Those may be old rows that a compaction has moved, so it first checks that the old files still hold as many rows as it copied.
But each query read a copy at random, and each copy has files of its own. The check passed on one that had not been compacted, and the catch-up read one that had.

**Fix.** All of the mover's queries read the copy on segment 0. Before it commits, with writers locked out, it compares each new copy's count and checksum with that one's, and discards the work if they differ.

**Elsewhere.** The mover of other tables deletes and inserts a row in one statement, and catches nothing up by its file. Shrinking deletes whole copies. An ALTER that rewrites holds a lock that keeps compaction and UPDATE out between
its passes, so there a newer file has only new rows, on every copy. The check of keys at COMMIT only searches more rows than it needs to.

**Finding a table that was hit.** `SELECT count(*) FROM t WHERE gp_segment_id = N` differs between segments. Segment 0's copy is never made by the mover. The changelog has the steps that refill a table from it.

**Test.** The reproduction of this name. **Cost.** Writers of a replicated table wait for one scan of it, each time that the cluster grows.
