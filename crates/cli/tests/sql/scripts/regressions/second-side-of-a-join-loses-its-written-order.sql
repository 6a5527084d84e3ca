-- `lookup JOIN sorted_view` loses the view's order, although `sorted_view JOIN lookup` keeps it. PostgreSQL hashes the small table and keeps it in both.
-- Cause: `RowOrders` (crates/plan/src/order.rs) passes on only the order of a join's first side.
CREATE TABLE lookup AS SELECT k FROM generate_series(0, 6) k;
CREATE TABLE t AS SELECT id, id % 7 AS k FROM generate_series(1, 300) id;
ANALYZE lookup;
ANALYZE t;
CREATE VIEW sorted AS SELECT * FROM t ORDER BY md5(id::text);
SELECT string_agg(id::text, ',') FROM lookup JOIN sorted USING (k);
