# Sequences

A value must never come twice, through any failover, and 192 segments must be able to number a load.

| Option | Why not, or why |
| --- | --- |
| Call `nextval` on the coordinator, like other functions of the catalog | Every row of a load would pass through one process. |
| Give each segment a block of values to keep, as Greenplum's cache does | Quick, but a statement of three rows on three segments gets 1, 21 and 41, and `setval` must call the blocks back. |
| **Each batch asks for exactly its values** | One round trip for some thousands of rows, no gaps, and nothing to call back. A worker thread waits for that trip. |

The count lies in the catalog, so it is in the coordinators' log and needs no storage of its own. A commit for each batch would be too slow, so the leader commits ahead,
by as much again as it has given out. A failover then skips at most what had been drawn, and never more than a thousandth of the range.

- A commit goes on when its caller is cancelled. A late one could overtake a newer one and set the count back, so they are made by a task that holds the sequence's mutex to the end.
- RESTART belongs to its transaction and `nextval` does not. So a restart names a new counter, and a rollback goes back to the old one.
- CASE used to try a branch on rows that do not reach it, which would have drawn values, or set them. It no longer does so beside a volatile function.
- Columns are computed one after another, so `currval` beside `nextval` would show the batch's last value in every row. That is refused.

Numbering 20 million rows on 6 segments of one machine made their load take 2.0 s in place of 0.9 s.

Left as it is: the counter of a sequence whose creation was rolled back stays in the catalog until the next leader first reserves values.

## `setval` of a new sequence

The fault checks kept failing on a `FETCH 300` that passed 40 s, and the busy machine got the blame. One run's record gave a median of 88 ms a row for `setval`, and 9 ms for `nextval`: each `setval` was a commit.

That is needed if others can draw from the sequence. But this one was made in the same transaction, so nobody else can see it, and it is lost with that transaction.
The leader now keeps such a position in memory, and puts it first among the transaction's own changes. The session lays it over its views, for `pg_sequences` and CLONE.

The first attempt changed nothing in the fault checks. CREATE SEQUENCE takes no lock, so the leader did not know the transaction. A query that calls `setval` after DDL now begins it.

In one run of an unoptimised build at a load average of 300, the FETCH took 0.5 s with a new sequence, and 42 s with a committed one.

The check failed again, since each call was still a round trip to the leader: 13 to 35 ms on a busy machine, and at worst over 130.
The session's coordinator could keep the position, but would have to hand it over before every other use and at the commit, and committed sequences would gain nothing.

Instead, a batch skips the calls that the next would replace at once. It makes the first, the last, the least and the greatest, in their order, so others see only positions that they could have seen before.
If one of those is out of bounds, all are made again in turn, which leaves the sequence where PostgreSQL does.

| `FETCH 300` on a standby, three runs at a load average of 200 to 370 | Before | After |
| --- | ---: | ---: |
| A new sequence | 1.4 to 10.1 s | 0.09 to 0.13 s |
| A committed one | 55 to 97 s | 0.4 to 0.7 s |
