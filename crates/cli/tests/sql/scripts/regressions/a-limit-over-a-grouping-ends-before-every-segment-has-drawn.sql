-- One segment gave a limit its groups, and the query ended before the others had drawn. Each second statement counts the calls.
-- Cause: a grouping by the distribution key waits for no other segment. See crates/planner/src/place/order.rs.
CREATE TABLE t AS SELECT id FROM generate_series(1, 12) id;
CREATE SEQUENCE s;
SELECT count(*) FROM (SELECT id, nextval('s') FROM t UNION SELECT id, nextval('s') FROM t LIMIT 3) q;
SELECT nextval('s'), setval('s', 1, false);
-- Nearly all of these rows are on one segment.
CREATE TABLE skewed (k int, id int) DISTRIBUTED BY (k);
INSERT INTO skewed SELECT CASE WHEN id <= 40 THEN id ELSE 0 END, id FROM generate_series(1, 200000) id;
SELECT count(*) FROM (SELECT DISTINCT k, nextval('s') FROM skewed LIMIT 1) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT count(*) FROM (SELECT k, nextval('s') FROM skewed UNION SELECT k, id FROM skewed LIMIT 2 OFFSET 1) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT count(total) FROM (SELECT sum(n) OVER (PARTITION BY k) AS total FROM (SELECT k, nextval('s') AS n FROM skewed) d LIMIT 1) q;
SELECT nextval('s'), setval('s', 1, false);
