# A parameter that was used twice took a later use's type

- **Found by** an independent test of clients.
- **How it showed.** A cut-off of 18:00 that was also stored in a date became a date, and the day's rows were left out.
- **Cause.** Types were collected afterwards from the plan, in the order of its nodes, with a few places that reported earlier.
- **Fix.** `coerce` itself notes the first type, so no caller can forget to, and later uses see it. Where a parameter is used twice, the statement is bound once more with its clauses in PostgreSQL's order. One that goes to columns of unlike types in one row gets 42P08, as there.
  Reporting from each place that builds an expression was tried on paper: aggregates, windows, subqueries and inlined functions all put their arguments aside, and each would have had to remember.
- **Tests.** The reproduction of this name, and `sql/scripts/first_use_of_a_parameter.sql`.
- **Cost.** One more binding when such a statement is prepared.
