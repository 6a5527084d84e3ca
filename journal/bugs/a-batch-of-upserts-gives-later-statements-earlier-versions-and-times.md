# A batch of upserts gave later statements earlier versions and times

- **Found by** an independent test of clients.
- **How it showed.** Rows that were stamped from a sequence or the clock were not in the order of their statements, and all shared one `statement_timestamp()`.
- **Cause.** A batch runs as one statement, which computes all of VALUES before any SET, and begins once.
- **Fix.** A batch with a volatile SET, or with `statement_timestamp()`, runs one statement at a time.
- **Tests.** The reproduction of this name. `sql/feeds.rs` used the shared timestamp to count the statements of a batch, and now counts them in the history.
- **Cost.** Such batches take some milliseconds a row. `now()` keeps them fast.
