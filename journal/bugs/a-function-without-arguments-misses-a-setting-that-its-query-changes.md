# A function of constants missed a setting that its query changes

- **Found by** an independent test of queries.
- **How it showed.** `SELECT set_config('billing.tenant', id::text, false), total() FROM tenant` gave each tenant the total of the one from before the statement. A policy's function showed that tenant's rows.
- **Cause.** The session makes such a call before the plan runs. A compiled function likewise had `now()::date` as a constant.
- **Fix.** A change that the call's own select list makes for all rows alike is in force during the call. Otherwise the session notes which settings a call to the right of a change reads, and the plan fails with 0A000 if it gives one of them another value.
  A call counts as reading the time zone if it is given a `timestamptz`, or its body names that type, `now` or the like. After a change of a time setting, a compiled body keeps the expressions that depend on one.
- **Test.** The reproduction of this name.
- **Cost.** After a real change of the zone, a function that works with instants is refused even if its result would be the same, as a plain expression is.
- **Left.** A call to the left of a change is made by the old value for the later rows too. Nor is a function that cannot be compiled seen to depend on a style, or on the zone only through a table's columns. A call beside an aggregate in one output misses a change by another output.
- **Since.** [A refusal](../volatile-calls-in-cursors.md) has replaced this, with tests of its own.
