-- Under `OFFSET (subquery)`, `nextval` is not called for the skipped rows, so a page is numbered from 1. PostgreSQL numbers this one from 6.
-- Likely cause: `deliver` (crates/sql/src/query/ordering.rs) makes the calls after the whole limit, since it cannot add such an offset to the count.
CREATE TABLE t AS SELECT id FROM generate_series(1, 30) id;
CREATE SEQUENCE s;
SELECT id, nextval('s') FROM t ORDER BY id OFFSET (SELECT 5) LIMIT 3;
