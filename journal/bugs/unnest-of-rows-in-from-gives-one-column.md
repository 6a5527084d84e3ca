# unnest of rows in FROM gives one column

- **Found by** an independent test.
- **How it shows.** `SELECT * FROM unnest((SELECT array_agg(crate) FROM crate))` gives one column, `(1,2)`. PostgreSQL gives the rows' two columns.
- **Cause.** It has not been looked for.
- **Test.** `queries/unnest-of-rows-in-from-gives-one-column.py`, an expected failure.
- **Still open.** It is not new: 0.5.0 does the same.
