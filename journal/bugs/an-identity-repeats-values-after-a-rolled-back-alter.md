# An identity repeated values after an ALTER was rolled back

- **How it showed.** A transaction set an identity column's `CYCLE` or a negative `INCREMENT`, inserted rows and rolled back. Later rows got values that the table already had.
- **Cause.** `ALTER SEQUENCE` gives the new options a counter of their own, which a rollback discards. `ALTER COLUMN ... SET` did so only if it narrowed the bounds.
- **Fix.** Both go by the same rule. Widening the column's type still shares the counter, so that INSERT can go on during the rewrite. A rollback of that skips values, and repeats none.
- **Test.** The reproduction.
- **Cost.** An ALTER TABLE that both sets an identity's options and reads or rewrites the rows keeps INSERT out for its whole length.
