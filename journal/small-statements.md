# Small statements

## The problem

On a release build `SELECT 1` took 440 to 620 µs of the coordinators' processor, a look-up 920 to 1,190 and 430 to 520 on its segment, and a keyed insert 4,300 to 5,700 and 3,200 to 3,500. Preparing gained nothing.
The aim was a third of each, by a prepared statement that keeps its plan and a look-up that stays on one thread. **It was missed by far.**

## Where the time goes

pgbench with 16 prepared clients, eight segments, and 12 cores of a busy virtual machine. These are shares of the three coordinators' time, from whole stacks.

| Share, % | `SELECT 1` | Look-up | Keyed insert |
| --- | ---: | ---: | ---: |
| Binding | 7 | 8 | 3 |
| Planning | 9 | 11 | 12 |
| The executor's share, and waking its worker | 13 | 12 | 6 |
| The rest of the attempt: copies of the plan, admission, calls | 6 | 17 | 9 |
| The control and Raft threads: confirming the snapshot, committing | 12 | 11 | 37 |
| The client's socket | 8 | 4 | 1 |
| Copying futures, and the like | 8 | 5 | |

The rest is in hundreds of functions, of which none has 2%. **The guess that planning was the cost was wrong.** A plan that was kept whole, with no binding, would take off a fifth.
The floor is the client's socket and the leader's round with a majority, which are a fifth of `SELECT 1` between them. So a third would need nearly all else to go: the record of the query, its retries, its outlet and its own task.

## Options

| Option | Outcome |
| --- | --- |
| A plan for any parameters | Not built. A look-up's constant chooses its segment, partitions and filters in the planner, so each of those would have to move to the start of a run, for a fifth at most. |
| A plan that is kept while the bound tree is equal | Built for [batches](batches-of-inserts.md#keeping-the-plan), whose values the planner never reads. A lone statement with equal values has its answer reused already. |
| **The coordinator's share runs in the query's own task** (`root_in_place`) | Only if it gathers, limits or combines a row from each segment. Anything that computes still goes to the fair queue. |
| **A statement's future is pinned where it is made** | It takes tens of kilobytes, and two wrappers copied it for each message: 4% of a session's time, and 9% in a batch. |
| **Settings are found by hash, and their defaults are shared** | A statement reads some sixty, each by a search of the whole list. That was 2.4%. |

`root_in_place` was timed by its switch, twice in turn, on a build with the coordinators' crates at level 2:

| The coordinators' µs, and their switches of task | Off | On |
| --- | --- | --- |
| `SELECT 1` | 449 and 493; 3.5 | 419 and 413; 2.2 |
| Look-up | 889 and 943; 6.7 | 829 and 810; 4.3 |

The other two have only their shares of the profile, since no release build was made. With all three, that slower kind of build is about level with the earlier release build, also for a keyed insert.
A short join with a grouping cost the coordinators 3,100 µs, and was not profiled further.

## What is left

- A keyed insert is two queries, since its key is checked by another, and three rounds with a majority. Its segment could check the key as it stores the row.
- A query's rows pass through a task of its own and two channels, even if they are one.
- Each attempt reads the process's resident size from the kernel, to see whether kept results must go: 1.4%.
