# Predicate transfer let hidden rows reach a join's other key

- **Found by** a review of the fix of run-time filters.
- **How it showed.** A join on two keys computed a cast in one of them for rows that a policy hid by NOT EXISTS, and its error quoted their values.
- **Cause.** A `Prefilter` has only the keys that it transfers, so its filter did not know that another could fail.
- **Fix.** It is told of all that lies between it and its join, the keys included.
- **Tests.** The reproduction of this name.
- **Cost.** None.
