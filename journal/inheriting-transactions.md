# Transactions that outlast their leader

Locks and the list of open transactions were in the leader's memory only. Its loss rolled back every open write on all three coordinators, a six-hour load included,
where the loss of any other host cost a pause. [protocol.md](../docs/protocol.md) has the argument for what replaced that, under 17.

## Options

| Design | Cost without faults | Why not, or why |
| --- | --- | --- |
| Log each lock | A Raft round, with two flushes, for every statement that locks | Small writes are already bound by their round trips. |
| Take over no locks, and validate at COMMIT | None | LOCK TABLE, FOR UPDATE and advisory locks promise to exclude, which no later check can give. |
| Coordinators reclaim their locks when they link, in a grace period, as NFS clients do | None | Heartbeats would need a third state, "undecided", and every grant, id and commit would need a gate. |
| **The new leader asks before it serves** | One uncontended mutex for each grant, and a copy of the row locks on the session's coordinator | The `Leader` is complete when it is made, so nothing else knows of a recovery. |

Only the last was built. It adds one round trip to an election, and one entry of the log for the coordinator that was lost. On loopback, the log shows 6 ms from "leads term 2" to "inherited".
A predecessor whose silence caused the election is not asked, or a paused leader would cost three more seconds.

## What the argument needed

Each of these was found by trying to prove the invariant, before any test had run.

- **A leader may have given up on a coordinator that never heard so.** It then gives the locks to others, and dies. Hence forfeits, which are in the log and are rare.
  A count that came with the link would have missed the links that are open when the version is raised. So a renewal confirms the count, and that needs two more rules:
  the link is refused *before* the forfeit is logged, and a deposed leader's renewals confirm nothing.
- **A commit that fails, and whose answer is lost,** has freed its locks too. It now stays open until its coordinator lets go, which is a renewal later.
- **A second prepare looks for no conflict.** So a transaction that may have prepared must get its turn to commit before the new leader starts a compaction.
- **A deposed leader drops every transaction**, and a last heartbeat could have told the copies so.
- **A copy's watermark names its newest transaction**, and the log knew where that one's term had ended. An inherited commit lies beyond, and would have raised the alarm of a log that has gone back.
- **Object ids** are counted on from the catalog, the **counters of uncommitted sequences** looked like orphans, and **what recent commits had locked** was taken to be nothing.

Three were missed. The holder of a session's advisory locks was taken for a writer of every segment, so no primary could move while it lasted, which two tests of drains showed.
A copy refused the later steps of a running statement for their old term, which the first test showed.
And the mover listed a table's writers from this term's transactions only, which a reading of the mover showed. Rows would have moved under an inherited writer.

## Running statements

A statement of a transaction asks the new leader for admission again while it runs, and goes on if it has that within 5 s. Segments keep its jobs while its transaction is open.
If the leader's host had a primary that it uses, it starts again as after the loss of any host. A large UPDATE or MERGE that locks after it has run starts again if anything at all
committed between its snapshot and the election. Tables' last commits in the log would spare it that.

A drain of the leader's host no longer waits for the standbys' transactions that have written, unless they have a cursor.
It waits for the others [only while a read is running](held-off-for-ever.md), since a read that meets an election runs again, and some cannot.
The primaries of that host wait for every writer, as before.

A review found that such a handover failed `setval` and ALTER SEQUENCE, which are never sent twice: in four of six drains, beside loops of them.
A standby now reports each one in flight to the draining leader, and holds the next back once it has reported none.
The review also found, by reading, that a deposed leader could answer a release after its successor had been told of the lock. Such a release is now sent again.

## How it is checked

    cargo test --workspace --test simulation -- succession inherit
    cargo test --workspace --test cluster succession::
    python bench/robustness/faults --only depose_amid_work

The main simulation commits 1,299 inherited transactions in 300 seeds. A small one guards a counter by each lock, and commits 1,473 in 100 seeds with no lost update.
It catches four planted bugs: no forfeit (6 seeds), a link refused after its forfeit (4), a deposed leader's renewal (8), and a grant that is counted late (57).
With elections three times as frequent and a fifth of the steps it caught the first in none of 300.
The checker of `bench/robustness/faults` no longer takes the loss of the leader to explain a rollback on another coordinator.
With `--features` and faults of the leader alone (killed, paused, cut off, or crashed inside a commit), ten faults broke no promise. Commits stopped for 1.3 to 4.7 s, in a build without
optimisation on a machine with several times as many runnable threads as cores.

A run of `--maintenance` on the same machine **failed**, in both of its clusters. No answer was wrong and no commit was lost, but clients gave up after 40 s, some before the first fault.
One drain of the leader did not end in four minutes. In the pause that was examined, all three exporters held a snapshot open and waited to import it on a second connection, which the pause held.
[It failed in the same way](runs/fault-checks.md#d92c1cb6) in a release build on cores of its own, so starvation was not the cause. It has [since been mended](held-off-for-ever.md).

A last run of `--features`, with two kills of the leader's host, **failed** one check: a transaction whose cursor calls `setval` for each row passed the client's 40 s. It began 22 s after the last fault,
and that client's transactions had taken up to 31 s before the first. Starvation is the likely cause: in a release build on cores of its own, the slowest took 11.7 s.
