# Valid groupings, functions and definitions are blamed

- **Seen:** Valid statements failed with 42803, 42601, 22023, 42704 or 42P01.
- **Cause:** A primary key determined other columns only with one grouping set, and only if it was enforced. The rest were forms that nothing read.
- **Fix:** A primary key that is in every grouping set determines its table's other columns. If it is a hint, each group is checked, and one with several values fails with 42803, so no value is picked at random. `SCROLL` cursors in PL/pgSQL and PostgreSQL's other storage parameters are accepted.
  Defaults are bound after the table's sequences are made, and can name them. A partition keeps the names of the indexes that it skipped or lost to ATTACH, so DROP INDEX finds them; a dump does not have those names. A table's name as the type of a column or an array is refused with 0A000, since no table holds rows as values.
- **Test:** `grouping_by_keys.sql`, `rare_spellings.sql` and `keys::a_hint_determines_a_column_only_where_the_rows_bear_it_out`. Also `rare_definitions.sql`, and the reproduction.
- **Cost:** Four more aggregates for each column that a hint determines and the query shows.
