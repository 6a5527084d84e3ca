-- A subquery was computed before the rest of its expression, so its `currval` missed the `nextval` to its left, or its `nextval` came too soon.
-- Cause: the subquery is a join beneath the projection. See `call_operands_in_turn` in crates/sql/src/effects.rs.
CREATE TABLE one AS SELECT 1 AS id;
CREATE SEQUENCE s;
SELECT nextval('s');
SELECT nextval('s') + (SELECT currval('s') + id FROM one);
SELECT currval('s') + (SELECT nextval('s') FROM one);
SELECT nextval('s') || '-' || (SELECT nextval('s') FROM one);
SELECT currval('s'), concat(nextval('s'), ' ', (SELECT currval('s')), ' ', nextval('s'), ' ', (SELECT currval('s'))) FROM one LIMIT 1;
-- `setval` moves a sequence too.
SELECT currval('s'), (SELECT setval('s', 40));
SELECT setval('s', 60) * 100 + (SELECT currval('s') + id FROM one);
-- A branch, a NULL or a limit still spares the call.
SELECT CASE WHEN (SELECT id FROM one) = 1 THEN nextval('s') * 100 + (SELECT currval('s') + id FROM one) END;
SELECT CASE WHEN (SELECT id FROM one) = 2 THEN nextval('s') * 100 + (SELECT currval('s') + id FROM one) END;
SELECT nextval('s') + nullif(1, 1) + (SELECT currval('s') + id FROM one);
VALUES (1), (nextval('s') + (SELECT currval('s') + id FROM one) + (SELECT 1)) LIMIT 0;
SELECT currval('s');
-- So does a NULL that comes from FROM.
SELECT nextval('s') + x + (SELECT nextval('s')) FROM (VALUES (NULL::int)) v (x);
SELECT currval('s');
-- The WITH query of an INSERT is not the statement's own list.
CREATE TABLE empty (id int);
WITH w AS (SELECT setval('s', currval('s') + 7) * 100 + (SELECT setval('s', 50) FROM one) AS n) INSERT INTO one SELECT n FROM w, empty LIMIT 1;
SELECT currval('s');
