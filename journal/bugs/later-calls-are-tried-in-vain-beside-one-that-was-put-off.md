# Later calls were tried in vain beside one that was put off

- **Found** where the fixes for [many calls](an-insert-that-calls-a-function-in-each-row-of-values-takes-minutes.md) and for [slow calls](a-query-with-several-slow-calls-makes-each-many-times.md) meet. No release had this.
- **How it showed.** A query with many constant calls that are slow or send notices made them more often than it needed to.
- **Cause.** After one call had been put off, its binding's later calls were still tried. The next that showed was thrown away, and then made again by the next binding.
- **Fix.** `call_unless_it_shows` tries none while any call is put off.
- **Test.** `routines/a-query-with-several-slow-calls-makes-each-many-times.py`, which counts the queries.
- **Cost.** Until the probe has run, such a statement is bound once for each call.
