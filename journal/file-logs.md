# A file log belongs to its table

**Problem.** A log was any table that a load named, so each load had to infer whether the two still matched. About 20 reproductions were mended one by one,
with storages in each entry, dates of lost partitions, marks on clones, and a row that asked the user a question. Three remained, each of which skipped or doubled files.

**Decision.** The catalog says whose log it is, and TRUNCATE, DROP, CLONE, UNDROP and `restore --table` move both or neither. A file is skipped exactly when the log has it.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is the link? | On the log. Adoption changes only the log, which the round has locked anyway. | A list on the table. Each first load would lock out the table's readers, and fail its REPEATABLE READ writers. |
| A partition loses its rows | As DELETE: the table's log stays. A log of the partition itself goes with it. | Deleting the entries of that partition. A round fills many, so files would be doubled in the others. |
| A clone takes its source's name | The copied log remembers its old name, so the same job finds it. | Only renaming it after the clone. The job would make an empty log, and load every file again. |
| A dump | The log comes back free, and is refused until its owner sets `file_log_of`. | A storage parameter in the dump. pg_dump may create the log before its table. |
| An old log | Adopted by its next load if every entry's storages are still the table's, and it was made in this log. | Adoption at the raise, which would have to read every log. Trusting `relname`, which was one of the three bugs. |
| A log and table that were restored to one moment before adoption | Refused, unless the log has a later entry. | Trusting equal moments, which was the other two. |
| A clone of a log that belongs to no table | It counts as restored, and is refused. | Going by its entries alone. One that was emptied or vouched for was adopted, and doubled later files. |
| A copy that does not get a log, since that was not yet adopted or is not readable | The copy records the log's name, and no load creates it. An independent review found that the next load doubled every file. | Refusing the clone, which analysts make every day. Taking free logs along, since the catalog of that moment does not say whose they are. |
| Another role's free log | Adopted only if the loader or the table's owner owns it. Otherwise each load checks it. | Adoption by whoever may write to it. She could bind it to her own table, and drop both. |
| A policy on the log | The load is refused. A hidden entry's file was doubled. | Reading past the policy, which would tell the loader of hidden entries. |

A load now locks its table before its log, as TRUNCATE does. The reverse order would deadlock.

**Cost.** A job that truncates a staging table now empties its log too, and must use DELETE. An old log that outlived a dropped partition needs one ALTER.
A table that comes back from before its log's adoption needs that log back too. Entries still record storages, since a cluster at version 5 cannot store the link.

## A missing log is no licence to load

**Problem.** A load that found no log made one, so each way of losing a log had to leave a mark on the table. An independent test found five ways that left none, and a rename was a sixth.

| Option | Verdict |
| --- | --- |
| More marks | A dump cannot carry them, and each new statement is another way. |
| Never create a log | Every first load would need DDL, though an empty table has nothing to double. |
| **Begin an empty log only for an empty table** | Chosen. It asks the table and not its history. The marks are gone, though their field stays until no build reads it. |

An "empty" log is one that has no entry about this table's rows, so a log of other tables' files counts as one. A log that belongs to the table is never in doubt: its owner may empty it by DELETE.
A loader may have only INSERT, so the rows are looked for as the bootstrap superuser, to whom no policy applies. The loader learns only that there are some.

A refused load leaves no log behind. Leaving it would have made the remedy one ALTER, but the log would be the loader's, which the table's owner may not alter, and it would hold the name that the true log needs.

A staging table that is emptied by DELETE and then loses its log still loads every file again. Nothing is left to show that it should not.

## The earlier design, which inferred it

**Problem.** After `TRUNCATE`, a load with `FILE_LOG` skipped every file and left the table empty. So it did after DROP and CREATE, or the loss of a partition.

| How to notice | Verdict |
| --- | --- |
| DDL clears the log | A log is any table that a statement names, so DDL cannot find it, and may lack the right to change it. |
| The table is empty | Misses a partition, and a table that has been refilled. Kept for old entries and for `DELETE`. |
| Each entry has all the table's storages | Dropping last year's partition would make today's entries stale. |
| **Each entry has the storages that its round wrote to** | Chosen. A rewrite also makes new storages, so a partition remembers its first. |

The load then fails, and does not load the files again. A staging table that is emptied into another each night looks just like one that was truncated for a reload,
and so does a table that was rebuilt by `CREATE TABLE AS` and a rename. Loading again would double their rows.

**SPLIT PARTITION** keeps all rows, but in two new storages.

| How to follow it | Verdict |
| --- | --- |
| Both halves keep the old name | If one were then truncated, the other would still vouch for its rows, and their files would be skipped. |
| The same, and losing one half renames the other | Where each day is split off the default partition, dropping the oldest day would make every entry stale. |
| **One half records the split** | Chosen. A name lasts while both halves' do. It takes three ids for each split, and the default partition holds none. |

A `DELETE` of some rows goes unnoticed. Rows do not record their files.

**A restore of one table** brings back only the rows of a moment, and the storage's name stood for later ones too.

| How to notice | Verdict |
| --- | --- |
| Trust the entries whose `loaded_at` is before the moment | That is when a round began. One that was under way at the moment would be skipped. |
| Read the log as of the moment | Exact, but only while history lasts, so the feed would begin to fail a week later. |
| The restored table gets new names | Safe, but refuses a table and a log that were restored together. |
| **New names, each with the old name and the moment** | Chosen. An entry is trusted if its log and its rows came through the same restores. That also catches a log that went back alone, provided that it has one of the listed files. |

**Which table an entry belongs to** is told by the same storages, so a new name or schema needs no change to any log. An entry without storages has only `relname`.
