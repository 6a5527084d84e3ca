# CREATE TABLE AS dropped the scale of a cast to a domain

- **Found by** an independent test of definitions and rights.
- **How it showed.** Later rows were stored unrounded, and no new column had its domain's checks.
- **Cause.** A value's modifier had no place for a domain.
- **Fix.** It has. Columns, casts, variables, parameters and calls set it, and CREATE TABLE AS gives it to the new column.
- **Tests.** The reproduction of this name, and `a-domain-holds-in-fields-parameters-outputs-and-new-tables.sql`.
- **Cost.** Such a table now depends on the domain, as in PostgreSQL. A copy of the past still gets only the base type, since old rows may not fit.
