# A stored interval was read again under each session's style

- **Found by** an independent test of definitions and rights.
- **How it showed.** `interval '-1 day 2 hours'` in a generated column was -22 hours for one writer and -26 for another.
- **Cause.** Prepared statements and stored definitions each had a list of the literals that need a session, and one lacked intervals.
- **Fix.** They share `expr::is_read_by_settings`. What release 0.5 kept as text is read in the default style.
- **Tests.** The reproduction of this name.
- **Cost.** An old definition that was written under `sql_standard`, and only ever read under it, changes its meaning.
