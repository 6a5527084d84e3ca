# A WITH query had its effect though no row read it

**How it showed:** A sequence moved although no row reached the subqueries that read the WITH query.

**Cause:** Only a WITH query that one uncorrelated subquery reads was put behind a gate.

**Fix:** `gate_effects_of_ctes` gates it by whether any row lies beneath one of its readers, and passes that reader's guard.

**Test:** The reproduction, and `calls_kept_and_spared.sql`.

**Cost:** Those rows are read once more, as far as the first.

**Refused:** There is no gate if reading them again could fail or give other rows, or if they come from another WITH query. An effect such as `setval` then gives 0A000, and a `nextval` may leave a gap.
The test is the regression script `with-query-has-its-effect-for-rows-that-cannot-be-read-twice`.
