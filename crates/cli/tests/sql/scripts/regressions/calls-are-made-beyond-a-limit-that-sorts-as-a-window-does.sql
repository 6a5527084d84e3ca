-- The rows that a limit takes get a sequence's first values. The calls for other rows may leave a gap.
CREATE TABLE t AS SELECT id, id % 3 AS k FROM generate_series(1, 30) id;
CREATE SEQUENCE s;
CREATE VIEW ranked AS SELECT id, nextval('s') AS n, rank() OVER (ORDER BY id) AS r FROM t;
CREATE VIEW parted AS SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id DESC) AS r FROM t;
SELECT * FROM ranked WHERE r < 2.5 ORDER BY id LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM parted WHERE r < 2.5 ORDER BY k, id DESC LIMIT 3;
SELECT setval('s', 1, false);
SELECT * FROM ranked ORDER BY id LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM ranked WHERE r < 2.5 ORDER BY id DESC LIMIT 1;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT *, nextval('s') FROM (SELECT id, rank() OVER (ORDER BY id) FROM t) r) q ORDER BY id LIMIT 2;
SELECT setval('s', 1, false);
