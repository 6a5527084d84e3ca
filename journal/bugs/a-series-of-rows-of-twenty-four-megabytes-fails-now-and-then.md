# A series of rows of twenty-four megabytes fails now and then

- **Found by** an independent test of the fix. It is open.
- **How it shows.** On segments of 256 MiB, 8 of 40 loads of one such row into a replicated table gave 53200, and 1 of 40 into a hashed one. Before [the fix](a-dump-cannot-restore-a-replicated-row-of-twenty-eight-megabytes.md) it was 40 and 2.
- **Cause.** Not known. About every sixth load fails, which suggests that a compaction holds the memory. `reserve_scratch` waits only for its own query's steps.
- **Left to try.** Find the holder, and wait for it too.
- **Test.** The reproduction of this name.
