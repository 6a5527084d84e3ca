# A temporary table kept a stand-in from becoming whole, and forced a rollback

- **Found by** an independent test.
- **How it showed.** A stand-in had every later commit and the archive every older file, but the segment stayed down, since a temporary table's files were nowhere.
- **Cause.** A copy is whole only with every file that its manifest names, and temporary files are never archived. The same held for the timeline's pages, and for the files of a dropped or compacted table that had never been sent.
- **Fix.** Once nothing else is missing, the leader drops the temporary tables, and has the copy put a sparse file in place of each that no lasting table reads. It counts as damaged, so a reader gets XX001 and never too few rows. It goes when the horizon passes.
- **Test.** The reproduction of this name.
- **Cost.** Needs cluster version 7. The segment is not `healthy` until those files have gone. Moments that need such a file give XX001, in a restore too.
