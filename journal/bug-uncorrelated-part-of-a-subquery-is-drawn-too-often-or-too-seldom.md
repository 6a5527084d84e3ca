# An uncorrelated part of a subquery is drawn too often or too seldom (open)

**Shows.** A volatile part of a correlated subquery that uses no outer value is not drawn as in PostgreSQL. A derived table inside LATERAL is drawn
for each outer row, and not once. An arm of a UNION inside EXISTS is drawn once, and not for each outer row, so all rows pass or none does.

**Likely cause.** crates/planner/src/decorrelate/volatile.rs chooses by the shape of the subquery, and PostgreSQL by what it can pull up.

**History.** The LATERAL case came with the fixes that count calls; the build before them shared one draw even where PostgreSQL does not. The UNION case is older. No fix has been tried.

**Test.** `wrong/uncorrelated-part-of-a-subquery-is-drawn-too-often-or-too-seldom.sql`, an expected failure.
