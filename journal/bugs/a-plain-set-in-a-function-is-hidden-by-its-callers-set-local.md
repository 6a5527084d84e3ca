# A plain SET in a function was hidden by its caller's SET LOCAL

- **Found by** an independent test of routines.
- **How it showed.** A function with `SET timezone` in its definition ran a plain `SET timezone`. Afterwards the caller's local value was back.
- **Cause.** Leaving a function always restored the local layer.
- **Fix.** A plain SET or RESET cancels that for all running functions, as in PostgreSQL.
- **Tests.** `routine_settings_and_counts.sql`.
- **Cost.** None.
