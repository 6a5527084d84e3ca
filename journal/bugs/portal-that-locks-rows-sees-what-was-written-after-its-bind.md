# Portal that locks rows sees what was written after its Bind

- **Seen:** A portal for `SELECT ... FOR UPDATE` returned a row that its transaction had inserted between its Bind and its first Execute.
- **Cause:** A statement takes its locks when it is bound, which is at Execute, and then takes a new view.
- **Fix:** A query's new view has only the work that its transaction had done at the Bind. Its snapshot is still taken once it has its locks, so it sees what others committed until then. A row that its own transaction has changed since the Bind is shown as it was, where PostgreSQL skips it.
- **Test:** The reproduction of this name.
- **Cost:** One more snapshot, if the transaction has written since the Bind.
