# TRUNCATE deadlocked with a writer through its sequence

- **How it showed.** An independent review got 40P01 from an INSERT while TRUNCATE RESTART IDENTITY waited for its table, if the sequence was older than the table.
- **Cause.** A statement locked its objects in the order of their ids, and a write locks a sequence only when it draws.
- **Fix.** Sequences are locked last.
- **Tests.** `sql/keys.rs`.
- **Cost.** None.
