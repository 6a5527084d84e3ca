-- If two left rows give a sorted LATERAL subquery equal arguments, their rows are interleaved: 3,3,2,2,1,1 for PostgreSQL's 3,2,1,3,2,1.
-- Likely cause: crates/planner/src/written_order sorts by the arguments and then by the subquery's keys, and nothing tells such left rows apart.
CREATE TABLE t AS SELECT id, 1 AS k FROM generate_series(1, 3) id;
CREATE TABLE twice AS SELECT 1 AS k FROM generate_series(1, 2);
SELECT string_agg(id::text, ',') FROM twice, LATERAL (SELECT id FROM t WHERE t.k = twice.k ORDER BY id DESC) l;
