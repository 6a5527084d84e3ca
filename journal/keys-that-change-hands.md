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
