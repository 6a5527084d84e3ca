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

-- Each row computes its sequence's name.
CREATE SEQUENCE a;
CREATE SEQUENCE b;
CREATE SEQUENCE c;
CREATE TABLE named (id int, name text, same text, other text, number oid);
INSERT INTO named VALUES (1, 'a', 'c', 'b', 'c'::regclass), (2, 'b', 'c', 'a', 'c'::regclass);
SELECT name, setval(name, nextval(name) + 10) FROM named ORDER BY id;
SELECT relname, setval(oid, greatest(20, nextval(oid) - 1)) FROM pg_class WHERE oid IN ('a'::regclass, 'b'::regclass) ORDER BY 1;
SELECT name, CASE WHEN id > 0 THEN setval(name::regclass, nextval(name::regclass) - 1) END FROM named ORDER BY id;
SELECT count(setval(name, nextval('s'))) FROM named;
SELECT count(setval(same, nextval(name))) FROM named;
CREATE TABLE changes (id int GENERATED ALWAYS AS IDENTITY, last bigint);
INSERT INTO changes (last) SELECT setval(name, 50) FROM named;
-- expect: 0A000
SELECT setval(same, nextval(same) + 10) FROM named;
-- expect: 0A000
SELECT setval(number, nextval(number) + 10) FROM named;
-- expect: 0A000
SELECT setval(same, nextval('c') + 10) FROM named;
-- expect: 0A000
SELECT setval('c', nextval(number) + 10) FROM named;
-- expect: 0A000
SELECT setval(same, n + 10) FROM (SELECT same, nextval(same) AS n FROM named) q;
-- expect: 0A000
SELECT setval(name, nextval(other) + 10) FROM named;
-- expect: 0A000
SELECT setval(same, CASE WHEN id = 1 THEN 5 ELSE nextval(same) END) FROM named;
-- expect: 0A000
SELECT setval(name, 1), nextval(name) FROM named;
-- expect: true
SELECT a.last_value > 50 AND b.last_value > 50 FROM a, b;
-- expect: 0A000
SELECT max(setval('s', nextval('s') + 10)), currval('s') FROM t;
-- expect: 0A000
INSERT INTO changes (last) SELECT setval('changes_id_seq', id * 100) FROM t;
