# A parameter of a domain was not rounded to its scale

- **Found by** an independent test of definitions and rights.
- **How it showed.** 100.00 in three instalments left a rest of 0.00. Fields of `%ROWTYPE` and of records, outputs of procedures and rows of `SETOF table` were not checked either.
- **Cause.** Only a declared scalar variable knew its domain.
- **Fix.** Every assignment goes through one guard, by the domain of its target. A prepared statement keeps its parameters' domains, and an `anyelement` result has that of its arguments.
- **Tests.** The reproduction of this name, and `a-domain-holds-in-fields-parameters-outputs-and-new-tables.sql`.
- **Cost.** A whole row may come from a column of the same domain, which PostgreSQL would not check again. So it is not held to NOT NULL, to NOT VALID checks or to checks that need a query.
