# A sequence takes bounds that exclude its value (open)

**Shows.** ALTER SEQUENCE accepts bounds that exclude the present value, where PostgreSQL gives 22023. The next `nextval` then fails, or jumps to the new bound.

**Cause.** `alter_sequence` (crates/sql/src/define/sequence.rs) sees only the catalog, and the value is in the leader's counter.

**History.** The build before the recent fixes was wrong here too. No fix has been tried.

**Test.** `wrong/sequence-takes-bounds-that-exclude-its-value.sql`, an expected failure.
