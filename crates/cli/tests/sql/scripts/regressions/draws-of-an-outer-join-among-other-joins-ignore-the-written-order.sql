-- A correlated subquery draws in the condition of a left join, which another join follows. The outer rows get their values in no order.
-- Cause: `call_in_right_side` (crates/planner/src/decorrelate/turns.rs) needs the correlated filter right above the left join.
CREATE TABLE o AS SELECT id, id % 3 + 1 AS k FROM generate_series(1, 60) id;
CREATE TABLE i AS SELECT id FROM generate_series(1, 3) id;
CREATE SEQUENCE s;
SELECT id, (
    SELECT count(b.id) FROM i a LEFT JOIN i b ON b.id = a.id AND nextval('s') + a.id - b.id <= 30 LEFT JOIN i c ON c.id = b.id WHERE a.id = q.k
) FROM (SELECT * FROM o ORDER BY md5(id::text)) q;
