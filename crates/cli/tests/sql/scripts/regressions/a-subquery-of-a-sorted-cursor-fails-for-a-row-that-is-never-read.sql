-- Under ORDER BY, a subquery in a cursor's select list fails for row 20, though only two rows are read.
-- Promise: answers are PostgreSQL's, which computes so costly an output after the sort.
-- Cause: `take_first_input` in crates/dispatch/src/join_steps.rs finds no join beneath a sort.
-- Control: the first cursor, which sorts in a subquery.
CREATE TABLE orders AS SELECT i AS id FROM generate_series(1, 30) i;
CREATE TABLE notes AS SELECT i AS id, i::text AS note FROM generate_series(1, 30) i UNION ALL SELECT 20, 'second';
BEGIN;
DECLARE control CURSOR FOR SELECT id, (SELECT note FROM notes n WHERE n.id = o.id) FROM (SELECT id FROM orders ORDER BY id) o;
FETCH 2 control;
DECLARE sorted CURSOR FOR SELECT id, (SELECT note FROM notes n WHERE n.id = o.id) FROM orders o ORDER BY id;
FETCH 2 sorted;
DECLARE limited CURSOR FOR SELECT (SELECT note FROM notes n WHERE n.id = o.id), (SELECT note FROM notes n WHERE n.id = o.id + 3)
FROM orders o ORDER BY -id DESC LIMIT 25 OFFSET 1;
FETCH 5 limited;
FETCH ALL limited;
ROLLBACK;
