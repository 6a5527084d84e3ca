-- A correlated subquery that calls `nextval` gives each outer row its own number, but not in the order that the outer rows were given.
-- Cause: crates/planner/src/decorrelate/domain.rs computes it for a domain, which has no order.
CREATE TABLE t AS SELECT id, id % 3 + 1 AS k FROM generate_series(1, 300) id;
CREATE SEQUENCE s;
SELECT id, (SELECT nextval('s') FROM t u WHERE u.id = q.k) FROM (SELECT * FROM t ORDER BY md5(id::text)) q;
