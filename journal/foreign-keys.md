# Enforcing every key

A unique key without the distribution key, and every foreign key, was a hint. So `(id PRIMARY KEY, number UNIQUE)` billed an invoice twice, and a notice was the only sign.

## Unique keys

[The check](keys.md) was already a query, and the planner moves rows for any join, so little had to change. A statement that wrote to one segment may no longer check only that one,
and a key that lacks the partition key is checked in the whole table. A key now stores whether it is enforced. An older key does not, and its distribution decides until its table is next altered,
so raising the version rewrites nothing in the catalog.

## Which keys did a statement remove?

New references are found as new keys are, by reading the statement's files. The other side needs the deleted keys, and for ON UPDATE CASCADE each old key with its new one. Only the last option was built.

| Option | Why not, or why |
| --- | --- |
| Put the actions in the statement's own plan | A key to its own table has no bound on its depth, and a deferred check outlives the plan. |
| Anti-join the whole referencing table | Its cost follows the table. It cannot tell NOT VALID orphans from new ones, or pair old keys with new. |
| Read deleted rows from the statement's bitmaps | No pairs either, and a MERGE's deletes look like its updates. |
| Bring the keys to the coordinator, as hints do | One scan of the referencing table for each 10,000 keys. |
| **Have the write insert them into a transition table** | It spills, is mirrored and rolls back as any write does. |

The transition table is in no catalog. Its storage id comes from the key's, and a segment leaves such storages out when it prepares, so there is nothing to create or drop.
A NOT VALID foreign key has one too, since an UPDATE that stores an old orphan again must pass.

## Racing writers

Unique keys were optimistic already, and foreign keys follow them, with a lock that loaders share. An action could take that lock before it reads, and never miss a row.
But an open transaction would then keep every load of the referencing table from committing. So only a statement outside a block does that, and one inside gets 40001 if a row did come.

The leader's counts of changed rows could spare the second check when the other table is unchanged. They are added only after a commit has freed its locks, so that would be a race. It was left out.

## What it costs

The aim was at most twice the time of a load without keys. For [100 million rows](../docs/keys.md#what-keys-cost-a-load), no kind of key moved the wait of 19 s beyond the range of its runs.
A unique key added about 10% of processor time, whether or not its rows had to move, and the foreign key added none that could be told from noise.
That load keeps only six of 32 cores busy, so the wait may hide a cost that a faster load would show. All these keys are integers. Keys of text were not timed.

## What failed

- `pg_dump` spells a unique key by itself, and never asks for `pg_get_constraintdef`. It does print an index's options, so a hint travels as `WITH (enforced='false')`.
- A parallel `pg_restore` added foreign keys before their keys, because `pg_depend` had no rows for them. A hint had never needed its key.
