# Which changes a subscription takes, and which rows they mean

## The problem

An independent test lost rows in six ways while the state said `following`. Tables were listed as of now, PostgreSQL read publications as of each change, and the worker judged by the commit's position.
Where the three disagreed, the change was dropped and then confirmed. The rule now is that a change is passed over only if it is to no rows that a followed table holds.
The options below lost by reasoning, and were not built.

## When other publications take over

| Option | Why it lost or won |
| --- | --- |
| Refuse SET, ADD and DROP PUBLICATION | It is exact, but release 0.5 allows them, and they are the way past a renamed publication. |
| Stream both lists for a while | The new one may not exist as of the backlog, and PostgreSQL 15 then fails for good. |
| Have ALTER wait until the worker has caught up | It deadlocks with a lock of its own transaction, and a disabled subscription never catches up. Version 6, which can store nothing else, does this and refuses those cases. |
| Let the worker find the switch after ALTER has returned | By then the user has dropped the old publication. |
| **ALTER finds a position that no older transaction crosses, and stores it** | A temporary slot gives just that, also on a standby. The statement waits for the publisher's open writes, and never for the worker. |

The first idea was to wait for the transactions in `pg_current_snapshot()`. That leaves out those after the last one completed, and lists none on a standby.

The definition holds the plan (`former_publications`), and the progress what was done (`earlier`). One list would not do, since the worker may pass the planned position before the ALTER commits.
The check for a rewind reads each stretch by the publications that were followed there.

If the former list cannot give the next transaction, the next list takes over early, but only on evidence that it had every followed table.
Either the same publication, by its id, had the table at each listing, or the catalog rows that put it there are older than the slot's `catalog_xmin`.
The first counts only if the former list is missing, since a table may have left and come back between listings. The second alone was too weak, since that horizon trails by 15 s or more and stands still while the subscription is stopped.
The error's context has the position of the change that failed. The worker advances to it, or else an unpublished change just before a rename would fail under the new name.

A table that leaves keeps its backlog. The exception is the table at fault, since giving it up is a remedy.

## Copying into a table that has rows

Demanding an empty table for each copy would be simplest, but release 0.5 lets two publishers fill one table. So the subscription remembers the tables that it has filled, and demands it of those.
The worker checks, and not REFRESH, because the backlog could still write between that check and its commit.

## A table that is truncated as its copy begins

Locking the tables before the snapshot would deadlock unseen: the slot waits for a TRUNCATE that waits for the lock. Trying again never ends under a job that reloads all the time.
So such a table is not copied, and the batch stays open until the stream brings its TRUNCATE. If none comes, it was a rewrite, and the copy begins anew.

## Identity

| Option | Why it lost or won |
| --- | --- |
| Only refuse odd identities when listing | A key can change later. A root without a key, over partitions that each have one, is also common, and worked for single changes. |
| Ask the publisher at each description | It answers as of now, and the changes may be hours old. |
| Write the set whenever a new row changes again | It is exact, but inserting and then updating is ordinary, and each would cost a statement. |
| **Take a root's identity from its partitions' descriptions, and check each assumption** | The descriptions are as of the change. An identity that a set has brought and then named is looked up here once, unless a key here would refuse it anyway. |

Listing still refuses the two cases that are sure to stop.

## The lag

A keepalive has the time of sending and no sign of having caught up. So an idle worker asks for the time and the end of the log together, and believes that time once the stream is there.
It connects anew each time, every five seconds, since a connection that stayed open would hold up a smart shutdown.

## What stays

- Changes while a table is out of every publication are not sent. Leaving and coming back between two listings looks in the catalog just like a new row filter, so it is not noticed.
- For the same reason a rewind goes unnoticed if all that it undoes is a table's joining the publication, and rows that came by that copy.
- Two updates in different partitions that hand a unique value from one to the other may be written in the wrong order, which stops the subscription.
- A broken archive is still waited for only 15 minutes. Waiting longer would fill the publisher's disk or lose the slot, which the running site needs too.
