-- A statement reads where a sequence stands, draws from it, and is run again. It then reads what its first attempt had drawn.
-- Each is run again here because its first plan also sums the group that no row asks about, and divides by zero there.
-- Cause: an attempt that was given up left its values behind, for currval, lastval and last_value (crates/dispatch/src/sequences.rs).
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE TABLE big AS SELECT id, id AS kind FROM generate_series(1, 99) id WHERE id <= 5 OR id = 99;
CREATE SEQUENCE first;
CREATE SEQUENCE second START 100;
SELECT nextval('first');
WITH b AS (SELECT currval('first') AS before), w AS (SELECT before, nextval('first') AS n, id FROM b, t)
SELECT max(before), max(n) FROM w WHERE n > (SELECT sum(10 / (b.id - 99)) FROM big b WHERE b.kind = w.id) AND EXISTS (SELECT FROM w);
SELECT nextval('second');
WITH b AS (SELECT lastval() AS before), w AS (SELECT before, nextval('first') AS n, id FROM b, t)
SELECT max(before), max(n) FROM w WHERE n > (SELECT sum(10 / (b.id - 99)) FROM big b WHERE b.kind = w.id) AND EXISTS (SELECT FROM w);
WITH w AS (SELECT (SELECT last_value FROM first) AS before, nextval('first') AS n, id FROM t)
SELECT max(before), max(n) FROM w WHERE n > (SELECT sum(10 / (b.id - 99)) FROM big b WHERE b.kind = w.id) AND EXISTS (SELECT FROM w);
SELECT lastval(), currval('first'), currval('second'), last_value FROM first;
