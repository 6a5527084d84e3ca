# LEAST of varchars was text under an ICU collation

- **Found by** an independent test of queries.
- **How it showed.** The result was described as `text`.
- **Cause.** The text of a sort key was cast back only to `char(n)`.
- **Fix.** It is cast to `varchar` too, except by `min` and `max`, which give `text` in PostgreSQL.
- **Tests.** The reproduction of this name.
- **Cost.** None.
