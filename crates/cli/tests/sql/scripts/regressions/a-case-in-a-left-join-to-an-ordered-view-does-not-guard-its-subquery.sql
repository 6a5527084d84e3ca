-- A left join's right side is an ordered view. Its ON has a subquery of both sides, and another under a CASE. That one is computed for the rows
-- that the CASE keeps from it, and fails with 22012.
-- Promise: a CASE or COALESCE guards errors.
-- Cause: `Pass::join` in crates/planner/src/written_order/join.rs sorts the left rows by all that the right side reads, the guarded subquery's
-- column included. So `guard_subqueries` takes every row to read it.
-- Control: the first query, which joins the table itself.
CREATE TABLE invoice AS SELECT id, id % 2 AS parts FROM generate_series(1, 6) id;
CREATE TABLE fee AS SELECT generate_series(1, 12) AS id;
CREATE VIEW sorted_fee AS SELECT id FROM fee ORDER BY id;
SELECT f.id FROM invoice i LEFT JOIN fee f ON i.id = f.id
    AND CASE WHEN i.parts <> 0 THEN (SELECT max(id) FROM fee WHERE id = 12 / i.parts) END >= (SELECT max(id) FROM fee WHERE id BETWEEN i.id AND f.id);
SELECT f.id FROM invoice i LEFT JOIN sorted_fee f ON i.id = f.id
    AND CASE WHEN i.parts <> 0 THEN (SELECT max(id) FROM fee WHERE id = 12 / i.parts) END >= (SELECT max(id) FROM fee WHERE id BETWEEN i.id AND f.id);
