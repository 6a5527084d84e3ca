# Making a query's key for reuse took the coordinator past its cap

**How it showed.** One query of 600 kB, whose constants read `current_date` and are long once computed, passed the cap of 1 GiB. An independent test found it.

**Cause.** The key folds such constants as the planner will, but was made outside any weighing.

**Fix.** It is weighed as planning is. If it is refused, the query goes on without reuse.

**Test.** The reproduction of this name, in a smaller form. **Cost.** One more weighing for each query.
