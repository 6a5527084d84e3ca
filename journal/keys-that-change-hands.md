# Keys that change hands

[Foreign keys](foreign-keys.md) are checked by value, and nobody waits. So a reference that was stored while its key was removed passed every check, if another row had the key by then.

## The options

Only the last was built, so the others have reasons and no numbers.

| Option | Why not, or why |
| --- | --- |
| Lock each referenced key, as PostgreSQL does | A load refers to more keys than the leader can hold, and would shut out every DELETE of the referenced table for hours. |
| Fail whenever the other side has committed meanwhile | One deleted shipper would fail the night's load. |
| Have a referrer look for referenced rows that were superseded | An update is a delete and an insert, so a new name for a shipper looks the same as a new shipper. |
| Have only the remover say that it reused a key | A third transaction may be the one to store it again. |
| **Have removers tell the leader their keys, and each side look at the rows that are new** | Exact in the common cases, costs a load nothing while no key is removed, and changes no message. |

## How each side finds out

Each first asks the leader whether the other side has committed under the foreign key's lock at all.

A referrer takes those of its keys whose row is in a new file, and asks whether any was removed since it last looked.
A remover takes the keys that it has removed and stored again, and looks for referrers in new files. NO ACTION leaves such a key its old referrers, and a compaction makes those look new. So a find is confirmed by counting the referrers in the table's history.

A transaction's own UPDATE moves a row out of the files that others have stored. So every write to either table first has the earlier work checked, in a view without that write.

## Where it is not exact

Each of these gives a needless 40001, and only for a key whose row or referrers are in a new file.

- A commit that removes more than 10,000 keys counts as having removed them all, if keys have also been stored since.
- A new leader knows nothing of the commits since an older snapshot, and the history that a remover needs may be gone.
- A deferred key is not checked step by step once a rival has committed, so a reference that was stored after a takeover may be blamed for it.

Under NO ACTION, a transaction that deletes one referrer and adds another to the same key is taken to have updated it.
PostgreSQL lets some of these races pass under NO ACTION, and gives the row to the key's new holder. Here they fail like the others.

## The locks, in full

Besides the locks on values, each table has one *key lock*, and each foreign key has a lock of its own.

1. A check reads the latest commit and the transaction's own rows, at every isolation level. A statement that has stored few keys locks their values first.
2. Before COMMIT, a transaction that stored keys takes the table's key lock: shared if it has locked all of their values, and otherwise alone.
   One that stored references takes the foreign key's lock, shared. One that removed referenced keys takes it alone.
3. It then checks again, unless nothing has committed under a conflicting lock since its earlier check. It keeps the locks until its commit is in the log.

Two transactions can break a key together only if both store the same value, or if one stores a reference and the other removes its key. Either way two of their locks conflict,
so one has committed before the other's last check begins, and that check sees both. A statement outside a transaction block takes the locks that it needs alone, and those of foreign keys, before its first check or action, and so checks once.
If that would be a deadlock, it gives a foreign key's lock up and goes by step 2.

A check by value would pass if another row had taken over a removed key. So a remover also tells the leader its keys as it commits, and a referrer asks whether any of its own was removed since it stored the reference.
A remover that has stored a key again looks for referrers that others have added since.

Rows also come and go without a write. Adding a foreign key, or attaching or retyping referencing rows, locks the whole referenced table, and so waits for all who are removing keys.
TRUNCATE, DETACH and ALTER of the referenced table wait for all who are storing references, since each of those holds ROW SHARE on it.
ATTACH to the referenced table does not wait for them. A referrer counts every row of a partition that came after its reference as one that may have taken over a key.

The locks are the leader's, and a transaction that has lost them with the leader cannot commit (40001). A mirror that takes over has the transaction's rows and its transition tables, or else the transaction fails.
