-- Blocks of values that were reserved for several rows overlapped, since every nextval came before the first setval.
CREATE SEQUENCE s;
CREATE TABLE t (id int, last bigint);
INSERT INTO t VALUES (1, 0), (2, 0);
-- expect: 0A000
SELECT setval('s', nextval('s') + 10) FROM t;
-- expect: 0A000
UPDATE t SET last = setval('s', nextval('s') + 10);
-- expect: 0A000
SELECT setval('s', id), nextval('s') FROM t;
-- expect: 0A000
SELECT setval('s', n + 10) FROM (SELECT nextval('s') AS n FROM t) q;
-- expect: 0A000
SELECT nextval('s') FROM (SELECT setval('s', id * 100) FROM t) q;
SELECT last_value, is_called FROM s;
SELECT setval('s', nextval('s') + 10) FROM t LIMIT 1;
UPDATE t SET last = setval('s', nextval('s') + 10) WHERE id = 2 RETURNING last;
