-- `nextval` BETWEEN drew in another order over several rows, so other rows passed.
-- Cause: crates/executor/src/operators/rowwise.rs made a condition's first call for a whole batch, and on each segment.
CREATE TABLE spread AS SELECT id FROM generate_series(1, 600) id DISTRIBUTED BY (id);
CREATE SEQUENCE s;
SELECT setval('s', 1);
SELECT count(*) FROM generate_series(1, 5) WHERE nextval('s') BETWEEN SYMMETRIC 4 AND 2;
SELECT nextval('s');
SELECT count(*) FROM spread WHERE nextval('s') + 1 = nextval('s');
SELECT count(*) FROM spread a JOIN spread b USING (id) WHERE nextval('s') % 2 = 0 AND nextval('s') % 3 = 0;
SELECT count(*) FROM (SELECT FROM spread WHERE nextval('s') % 7 = 0 OR nextval('s') % 11 = 0 LIMIT 5) q;
SELECT nextval('s');
DELETE FROM spread WHERE nextval('s') + 1 = nextval('s') AND id > 100;
