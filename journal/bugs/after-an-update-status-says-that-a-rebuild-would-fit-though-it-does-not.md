# After an UPDATE, `status` promised a rebuild that did not fit

**How it showed.** `would_not_survive` became empty though no byte had been freed. An independent test found it.

**Cause.** Every file that history linked counted as room, even a patch's base.

**Fix.** A file counts only if all its links are in chunks that can be shed. The archive's estimate uses the same count.

**Test.** `crates/cli/tests/bugs/disks/after-an-update-status-says-that-a-rebuild-would-fit-though-it-does-not.py`. **Cost.** A `stat` of each file in history, for at most a fiftieth of one thread's time.
