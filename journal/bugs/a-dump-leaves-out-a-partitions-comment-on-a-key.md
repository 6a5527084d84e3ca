# A dump leaves out a partition's comment on a key (open)

- **Found by** earlier work on dumps, which listed it without a test.
- **How it shows.** A partition's comment on a key of its table is missing from the output of `pg_dump`.
- **Cause.** `pg_dump` finds keys by their indexes, and the catalogs show none for a partition.
- **Tried.** No attempt at a fix is on record.
- **Left to try.** Show an index for each partition's key. A restore must then accept the statements by which `pg_dump` makes and attaches those.
- **Test.** `definitions/a-dump-leaves-out-a-partitions-comment-on-a-key.py`, an expected failure.
