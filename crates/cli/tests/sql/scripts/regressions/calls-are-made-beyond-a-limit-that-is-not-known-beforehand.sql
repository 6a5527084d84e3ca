-- The rows that a limit takes get a sequence's first values. The calls for other rows may leave a gap.
CREATE TABLE t AS SELECT id FROM generate_series(1, 12) id;
CREATE SEQUENCE first;
CREATE SEQUENCE second;
SELECT * FROM (SELECT id, nextval('first') FROM t ORDER BY id) q LIMIT (SELECT 2);
SELECT * FROM (SELECT id, nextval('second') AS n FROM t ORDER BY id) q WHERE n > 3 LIMIT 2;
