# A table made from a query loses rare modifiers (open)

**Shows.** CREATE TABLE AS gives no modifier to a CASE or COALESCE whose other branch is dead, so later rows are not rounded. It also forgets `timestamp(6)`.

**Likely cause.** crates/sql/src/modifiers.rs looks at the query before constants are folded, and a precision of 6 is stored as none.

**History.** The build before the recent fixes was wrong here too. No fix has been tried.

**Test.** `wrong/table-made-from-a-query-loses-rare-modifiers.sql`, an expected failure.
