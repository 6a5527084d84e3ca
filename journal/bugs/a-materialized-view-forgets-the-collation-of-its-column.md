# A materialized view forgot the collation of its column

Found by an independent test of queries. A column of `name COLLATE "und-x-icu"` was sorted, compared and lowered by bytes.

- **Cause.** The catalog keeps no collation for a column, and a materialized view was read as a table is.
- **Fix.** `letters_of_columns` binds the stored query, if that or a view beneath it names a Unicode collation. The same gives a function that returns a view's rows their collations. A field in the catalog lost to this, since it would not mend the views that exist, nor work before version 5. Refusing such a view would have stopped dumps from loading.
  A statement that meets such a collation used to hold every column of an aggregate, window, UNION, VALUES or subquery in doubt, and to refuse to sort it. That would now have struck queries that worked, so those columns take the collation of their inputs.
- **Test.** The reproduction of this name, and `inherited_collation.sql`. Two statements of `call_collation.sql` and `everyday_extras.sql` that expected 0A000 are now compared with PostgreSQL.
- **Cost.** Each read of such a view binds its query. Its column has the limits of a plain view's: a regular expression, or CREATE TABLE AS, needs `COLLATE "default"`. Where PostgreSQL inlines a function in FROM, it sorts by the collation of the body. Ledgerline always goes by the declared result, as PostgreSQL does when it does not inline.
