-- `row_number() OVER ()` ignores an order that comes only from another window's ORDER BY, in its own query or in a large subquery.
-- Likely cause: `RowOrders` (crates/plan/src/order.rs) passes an order through a window, but does not count the window's own sort as one.
CREATE TABLE t AS SELECT id FROM generate_series(1, 300000) id;
ANALYZE t;
SELECT row_number() OVER (), rank() OVER (ORDER BY md5(id::text)) FROM t WHERE id <= 300;
SELECT count(*) FROM (SELECT r, row_number() OVER () AS n FROM (SELECT row_number() OVER (ORDER BY md5(id::text)) AS r FROM t) q) numbered WHERE r <> n;
