# A dump left out a partition's comment on a key

- **Found by** earlier work on dumps, which listed it without a test.
- **How it showed.** A partition's comment on a key of its table was missing from the output of `pg_dump`.
- **Cause.** `pg_dump` finds keys by their indexes, and the catalogs showed none for a partition.
- **Fix.** They show one for each key on which a partition has a comment, and `pg_depend` puts it after the table's key. The dump's `ALTER TABLE ONLY ... ADD CONSTRAINT` finds that very key and does nothing. Its DROP, under `--clean`, takes off the comment with a notice.
- **Tests.** The reproduction of this name, and `a-clean-restore-drops-a-partition-after-its-table.py`.
- **Cost.** `pg_index` lists an index that DROP INDEX does not know.
