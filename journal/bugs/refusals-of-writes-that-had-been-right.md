# Some writes that had been right were refused

- **How it showed.** An independent review got 0A000 for ON CONFLICT after an upsert that changes a key, for DO NOTHING of rows that repeat both a key and a hint, and for statements that change a key together with the rows that refer to it.
- **Cause.** The checks for earlier writes, for chains and for foreign keys' actions refused more than they had to.
- **Fix.** An upsert returns its old keys. Each key drops repetitions only among the rows that are left, enforced keys first. Any statement that writes the referring table too is checked once it has run.
- **Tests.** `sql/scripts/hints.sql`, `what_a_write_sees.sql` and `on_conflict.sql`, whose chain is now answered and has a refused one beside it.
- **Cost.** Two more joins, where a statement updates a referred table, stores keys there and writes the referring table.
