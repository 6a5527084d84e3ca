-- Under DISTINCT ON, a subquery in a cursor's select list fails for row 20, though only two rows are read.
-- Promise: an error in a row that a cursor never reads is not raised.
-- Cause: `sink_sort` in crates/dispatch/src/join_steps.rs lifts a subquery only above a sort that lies right on it.
-- Control: the first cursor, without DISTINCT ON.
CREATE TABLE orders AS SELECT i AS id FROM generate_series(1, 30) i;
CREATE TABLE notes AS SELECT i AS id, i::text AS note FROM generate_series(1, 30) i UNION ALL SELECT 20, 'second';
BEGIN;
DECLARE control CURSOR FOR SELECT id, (SELECT note FROM notes n WHERE n.id = o.id) FROM orders o ORDER BY id;
FETCH 2 control;
DECLARE sorted CURSOR FOR SELECT DISTINCT ON (id) id, (SELECT note FROM notes n WHERE n.id = o.id) FROM orders o ORDER BY id;
FETCH 2 sorted;
ROLLBACK;
