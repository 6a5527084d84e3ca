# An ASOF JOIN without an alias was an equality join

- **Found by** an independent test of queries.
- **How it showed.** `sale ASOF JOIN rate USING (currency, at)` dropped every sale whose time was not exactly a rate's.
- **Cause.** PostgreSQL's grammar takes the word for an alias, and its reading always won.
- **Fix.** A statement that parses both ways gets 42P09, with both spellings in the hint. It reads only as a plain join if it writes `AS asof`, uses `asof.` as a qualifier, or has no inequality in its ON. A stored view keeps the meaning that it was stored with.
- **Tests.** The reproduction of this name, and `sql/warehouse_sql.py`. One statement there relied on the silent reading; it now writes `AS`, and its old form must be refused.
- **Cost.** None.
