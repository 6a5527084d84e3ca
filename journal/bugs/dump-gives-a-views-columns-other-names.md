# A dump gave a view's columns other names

- **Seen:** By an independent review. `CREATE VIEW hub (code, city) AS VALUES ...` was restored with `column1` and `column2`, and a materialized view with the names from before RENAME COLUMN. Views that read them were not restored. If names had been traded, queries read the other column.
- **Cause:** `pg_dump` writes no list of columns, and relies on the labels in `pg_get_viewdef`. VALUES has no labels, and a rename left the stored ones alone.
- **Fix:** The query is printed with the columns' present names. One that begins with VALUES is put in a subquery, as PostgreSQL does, unless its names are the usual ones. Nothing stored changes, so existing views are mended too. Dumps that were made earlier are not.
- **Test:** `wrong/dump-gives-a-views-columns-other-names.py`.
- **Cost:** Printing a materialized view, or a view that has VALUES, parses it once.
