# Repeatable read joins old definitions to new grants

- **Seen:** An old snapshot read a column that was masked before it was granted, and a table that was revoked and then dropped.
- **Cause:** The latest rights were laid over old definitions with no further test.
- **Fix:** `Drift` compares the two catalogs. A right that is newer than the snapshot, by a grant, a membership or a schema, gives 40001 if anything behind it has changed. So does an old view or SECURITY DEFINER function whose owner has changed or gained rights. Each coordinator remembers the last grants of dropped objects until the horizon passes them. `pg_stats` goes by the same test.
- **Test:** The reproduction of this name, and `rights::a_new_right_reaches_an_old_snapshot_only_where_nothing_behind_it_has_changed`.
- **Cost:** A commit that drops something walks the list of grants. That memory is not stored, so a coordinator that skipped the drop by installing an image gives 40001. No format changed.
