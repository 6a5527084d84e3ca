# A returning copy passed its cap with two manifests

**How it showed.** With as many small files as a segment accepts, 170,000, a mirror that had missed a commit reached 272 MiB of its 256.

**Cause.** It keeps its own manifest while it reads the primary's. The limit on files allowed for two, but not for the rest of the process beside them.

**Fix.** As the fetched log is read, each file's record and each of its deletes is replaced by the copy's own, if that is equal. So only what is new takes memory, and the same case peaks at 218 MiB.

**Tests.** `a_fetched_manifest_takes_no_memory_for_the_files_and_deletes_that_the_copy_has`, and `bench/robustness/limits.py files`, which found it.

**Cost.** A look-up for each entry after each 2 MiB of the log, and a comparison of each delete. Two manifests that have nothing in common are still both held.
With 148,000 files of a dropped table and 146,000 of a new one, which is where large loads are refused, the copy peaked at 189 MiB. With the reserve for small writes filled on both sides too, 172,000 files each, it peaked at 250 MiB of its 256, in one run of `limits.py other_files`. That is within the cap, but with little to spare.
