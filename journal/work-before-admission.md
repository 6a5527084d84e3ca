# Memory for the work before admission

**The problem.** Admission bounds what runs, but a statement does much before it asks: it gathers statistics, lists files, and is bound and planned.
There was as much of that at once as there were sessions. On segments it had no payer, and passed the cap: 450 MiB of 256 for 120 wide tables.
On the coordinator it had one, and a refusal was final: two fifths of 200 queries failed, though the memory was free within seconds.

## Calls to segments

| Option | Outcome |
| --- | --- |
| Admit the query first | Its demand comes from its plan, which needs the statistics and the files. |
| Make the work refusable | The cap holds, but a crowd fails. |
| A count of calls at once | A table of 200 columns takes a hundred times what a narrow one does, so any count is wrong for one of them. |
| **A semaphore of bytes, whose permits the ledger counts as claimed** | Chosen, as `Throttle`. Each kind of call has its own, so a folder that hangs does not stop statistics. |

A walk of a folder cannot know its size. Reserving the worst case for each would run them one at a time, and one dead mount would stop every load.
So each is tried within 512 kB, and only one that outgrows that takes a turn. The trial wastes a walk of some hundreds of files.

## Plans

| Option | Outcome |
| --- | --- |
| Wait inside the reservation | Every waiter holds half a plan, so a crowd deadlocks. |
| Admit statements to planning by a count | Plans are kept while their queries are queued and run, so the count would have to cover that too, and would be a second admission. |
| Sleep and try again | Each try costs a planning, all sleepers wake together, and a statement that can never fit is told so late. |
| **Drop the plan, queue, and be promised twice what it had come to** | Chosen. |

A statement waits only if other sessions' running statements held a sixteenth of the pool when it was refused, and only while it would fit once they had ended.
So what idle sessions, cursors and other waiters hold still gives 53200 at once. The first in the queue gives up after five minutes, since a statement that it waits for may be waiting for its locks.

The first draft counted a session as running while an outer statement of it was. A waiter could then wait for one that was queued behind it, so a session with any waiter now counts as waiting.

It also waited only for what sessions hold. One query in about ninety still failed, with a long list of files in its plan. The first guess was that the coordinator's own jobs had claimed the rest of the pool.
They can, and now count among what will come back, but 2 queries of 270 still failed. In a crowd even a result of one row is spilled, and the reader was refused that row's bytes while the plan was still held.
Such a batch now has an account of its own. Three queries in a hundred still failed when 60 came together, so one that is refused after it has started is now run again too, if that is safe.
That ended it (none of 2,400), though which allocation was refused there was never found.

Waiting keeps the pool full for longer, since statements that can never fit are tried more than once. A neighbour's PREPARE beside four of those failed in 8 trials of 12, and in 5 before the change.
A session may now prepare its first 128 kB of statements whatever running ones hold, and none of 12 failed.

None of the rejected options was built or measured.

## Not done

`charge_to_process` still means both "do not unwind" and "nobody pays". Only the segment's listings have been moved to `sharing_state`, which means the first alone.
A statement that is refused while its text is read or parsed does not wait.
