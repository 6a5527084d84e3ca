# Writers that overlap keep a replicated table from a new width (open)

- **Found by** the work on moving tables beside overlapping writers, which left this case.
- **How it shows.** Two clients write in overlapping transactions of 6 s. Half a minute after a host was added, neither a replicated table nor a log of rejected rows has reached it. Both do once the writers stop.
- **Cause.** `change_width` needs a moment without writers for these two kinds, and waits at most 2 s for one.
- **Tried.** Other tables change stage beside their writers. A hashed table of the same writers reached the new host after 78 s, and these two still had not 9 s later.
- **Left to try.** While `rebalance` or `retire` runs, let the wait grow to `--max-write-pause`, as that for a primary's move does. The test may then need to run one, and to wait longer.
- **Test.** `layout/writers-that-overlap-keep-a-replicated-table-from-a-new-width.py`, an expected failure.
