-- The rows that a limit takes get a sequence's first values. The calls for other rows may leave a gap.
CREATE TABLE t AS SELECT id FROM generate_series(1, 12) id;
CREATE SEQUENCE first;
CREATE SEQUENCE second;
CREATE SEQUENCE third;
CREATE SEQUENCE fourth;
WITH w AS (SELECT id, nextval('first') AS n FROM t ORDER BY id) SELECT * FROM w WHERE n > 3 LIMIT 2;
SELECT * FROM (SELECT id, nextval('second') AS n FROM t ORDER BY id) q WHERE n > 3 LIMIT (SELECT 2);
SELECT * FROM (SELECT id, nextval('third') FROM t ORDER BY id) q LIMIT (SELECT id FROM t ORDER BY id LIMIT 1);
SELECT * FROM (SELECT g, nextval('fourth') AS n FROM generate_series(1, 9000) g) q WHERE n > 5000 LIMIT 1;
