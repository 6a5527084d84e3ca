# Large DDL tore a gap in the history too

**How it showed.** After 14 MB of DDL in one transaction, or 15 MB in three, AS OF gave 72000 for the moment before, and the archive had a gap. A search for the same mistake elsewhere found it.

**Cause.** The timeline's tail was given up at 10 MiB, with all the earlier commits in it. And one commit could be larger than the whole hold.

**Fix.** Such a commit first has a page written. From version 5 the hold has room for the largest commit.

**Test.** The reproduction. **Cost.** It waits for a page, for at most 20 s. Below version 5, a single commit of over 12 MiB still makes a gap, which begins just before it.
