# A purge misses a dropped materialized view

- **Found by** an independent review of purges.
- **How it shows.** `purge_history` gives 42P01 for it, or succeeds for a new one of its name. Its owner, `pg_read_all_data` and a grant to PUBLIC still read the old rows, until history expires.
- **Cause.** The record of a drop has a name only if UNDROP can bring the table back.
- **Considered.** A field of its own for the name. The records of earlier versions would lack it, so their purges would still succeed falsely.
- **Fix.** A purge takes the view's last name from the timeline's definitions, which it reads for the storages anyway. So does a follower.
  A rollback or expiry loses those, so from cluster version 6 a cluster with an archive also lists the view among its [forgotten tables](a-purge-cannot-name-a-table-that-only-the-follower-remembers.md) as it is dropped. No field is new, and UNDROP looks in neither place.
- **Cost.** Each statement that calls `purge_history` goes through the timeline's pages once more.
- **Test.** The reproduction of this name, the same `-on-the-follower`, and `a-purge-cannot-name-a-dropped-materialized-view`.
