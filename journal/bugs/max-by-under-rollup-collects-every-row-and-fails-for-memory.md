# `max_by` under ROLLUP collected every row, and failed for memory

- **Found by** an independent test of the release 8069c2e0.
- **How it showed.** A million rows of 32 bytes gave 53200 for a result of three rows.
- **Cause.** The call is spelled `(array_agg(x ORDER BY key))[1]`. The rule that keeps only the first elements was not applied under grouping sets.
- **Fix.** The rule now spells the sets as plain groupings itself, and shortens the arrays of each.
- **Cost.** Each set ranks its rows.
- **Test.** The reproduction of this name.
