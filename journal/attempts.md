# Attempts that do not count

A write runs first and [locks its rows afterwards](row-locks.md), so some attempts are thrown away. Two bugs showed that such an attempt could still leave
[its rows](bugs/a-merge-from-an-external-table-that-logs-a-bad-row-is-applied-twice.md) or [its error](bugs/an-upsert-fails-on-the-old-version-of-a-row-that-it-should-wait-for.md) behind.

## What an attempt can leave

| Effect | When the session runs it again: a lock, or a batch of INSERTs that is split | When dispatch does: a failover, memory, or a better plan |
| --- | --- | --- |
| Rows, transition tables, reject logs | `attempt_write` returns the statement number only if the attempt counts. A batch rolls back to a savepoint. | Only the last attempt's number is returned, with those of [the rounds that were kept](writes-in-rounds.md). |
| A file log | COPY is never tentative. | The entry is a later statement of the same transaction. |
| Exported files | An export is never tentative. | A draft is named by its attempt, and only the last attempt's are published. |
| Functions that write, `setval`, `set_config` | The statement locks its tables, and runs once. | It is not run again. |
| `nextval` | New values are taken. A write that also reads `currval` is refused. | The same values are given again. |
| Notices | They are dropped. | Those of a function that is not volatile may repeat. The number of its calls is not promised. |

Giving the same sequence values after a wait lost. `SET version = nextval(...)` would then store a lower number than the transaction that it had waited for.

`ledgerline.force_retries` throws away the first attempt at both levels, and the SQL scripts run that way in CI.

## The error of an attempt

| Option | Why it lost or won |
| --- | --- |
| Lock the whole table, and run again | A true error would wait for the writers of every other row, and could deadlock with them. |
| Have the segments name rows as they fail | A failed job sends no report, and the other segments are stopped before they have found theirs. It would also need a new cluster version. |
| Lock the keys that ON CONFLICT proposes | They are known only for VALUES, and RETURNING has none. |
| Cut the plan at each step that takes rows, and run the pieces to name them | Chosen. It uses the search that FOR UPDATE has. An upsert has four steps. Any other write skips its own if the leader says that the table has no other writer. |

A plain UPDATE or MERGE still fails at once, because PostgreSQL too computes and checks its new row before it waits.
