# An INSERT that calls a function in each row of VALUES took minutes

- **Found by** an independent test of clients.
- **How it showed.** 1,000 rows that each call a PL/pgSQL function took 10 s, and the time grew with their square.
- **Cause.** The session made one call, and then bound the whole statement again.
- **Fix.** After eight calls, a binding also asks for all the later ones whose arguments are known (`crates/sql/src/routine/later_calls.rs`). Nested calls take a binding for each level. Effects keep their order.
- **Cost.** In such a statement, calls that only compute may be made before some to their left, so their notices may come in another order.
- **Left.** A binding is still needed for each call that may change a setting, has a subquery in its arguments, stands in an inlined body, or has effects and follows a call that had to wait.
- **Test.** The reproduction of this name, and `many_calls.sql`.
