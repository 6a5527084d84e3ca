# Portal that locks rows sees what was written after its Bind

- **Seen:** A portal for `SELECT ... FOR UPDATE` returned a row that its transaction had inserted between its Bind and its first Execute.
- **Cause:** A statement takes its locks when it is bound, which is at Execute, and then takes a new view.
- **Fix:** None yet. Bind would have to take the locks, or the new view leave out the transaction's later statements.
- **Test:** The reproduction of this name, which is expected to fail.
