-- `nextval` BETWEEN draws in another order over several rows, so other rows pass.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE TABLE spread AS SELECT id FROM generate_series(1, 600) id DISTRIBUTED BY (id);
CREATE SEQUENCE s;
SELECT setval('s', 1);
SELECT count(*) FROM generate_series(1, 5) WHERE nextval('s') BETWEEN SYMMETRIC 4 AND 2;
SELECT nextval('s');
SELECT count(*) FROM spread WHERE nextval('s') + 1 = nextval('s');
-- A condition on one side of a join draws for each pair of rows. In a LATERAL query it does so if it has a subquery.
SELECT setval('s', 1);
SELECT count(*) FROM t, t u WHERE nextval('s') > 3 + 0 * t.id;
SELECT setval('s', 1);
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE nextval('s') + 0 * t.id IN (SELECT id FROM t)) d;
