# A commit must find what it saw

**Problem.** Three kinds of change do not carry what they were decided on: a drop, a new object with derived grants, and a REVOKE that
should reach a whole family. Reproductions showed a renamed database dropped, and a revoked role reading a new partition.

**Options.** Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| Put the old value in each drop | It changes the log's format, and does nothing for grants. |
| Lock in RENAME and REVOKE | An open transaction could put off a REVOKE, and an old snapshot would still drop by an old name. |
| Precede the change by one that replaces the object by itself | It cannot notice a partition that is new, unless the REVOKE carries the whole table and conflicts with every TRUNCATE. |
| One guard for all rights | One stalled commit would hold up every GRANT. |
| Premises, with a guard for each object | Chosen: `crates/model/src/catalog/seen.rs`. It stores nothing. |

**A wrong guess.** The first plan took these premises from the transaction's own view, like the others, and kept those that its snapshot bears out.
That would lose them after the transaction's own earlier changes, and under REPEATABLE READ, where rights are newer than the snapshot.
So they are taken from the committed catalog, with the latest rights.

**What does not conflict.** A GRANT beside a new partition, and a change of a table's policies beside its CLONE, leave what one after the other
would. LIKE copies no rights, and EXCHANGE and rewrites keep the object and its rights. A role's password, settings and memberships do not
stop its drop. Subscriptions and resource groups carry their old value already.
