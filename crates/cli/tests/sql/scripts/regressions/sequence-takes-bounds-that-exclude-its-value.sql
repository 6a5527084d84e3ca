-- ALTER SEQUENCE accepts bounds that exclude the present value, where PostgreSQL gives 22023. The next `nextval` then fails, or jumps to the new bound.
-- Cause: `alter_sequence` (crates/sql/src/define/sequence.rs) sees only the catalog, and the value is in the leader's counter.
CREATE SEQUENCE s;
SELECT setval('s', 50);
ALTER SEQUENCE s MAXVALUE 10;
SELECT nextval('s');
