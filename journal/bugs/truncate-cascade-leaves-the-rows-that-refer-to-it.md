# TRUNCATE CASCADE left the rows that referred to its table

- **How it showed.** The referring tables kept their rows.
- **Cause.** CASCADE was dropped when the statement was lowered.
- **Fix.** It follows foreign keys to any depth, with the rights, locks and notices of PostgreSQL.
- **Tests.** `bugs/keys/truncate-cascade-leaves-the-rows-that-refer-to-it.py`; `sql/scripts/hints.sql`.
- **Cost.** None.
