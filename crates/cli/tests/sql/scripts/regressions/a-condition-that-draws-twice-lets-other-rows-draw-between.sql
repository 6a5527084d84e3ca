-- A condition may call `nextval` twice. The order of those calls among several rows is not promised.
CREATE TABLE spread AS SELECT id FROM generate_series(1, 600) id DISTRIBUTED BY (id);
CREATE SEQUENCE s;
SELECT setval('s', 1);
SELECT nextval('s');
SELECT count(*) FROM (SELECT FROM spread WHERE nextval('s') % 7 = 0 OR nextval('s') % 11 = 0 LIMIT 5) q;
SELECT setval('s', 2442);
SELECT nextval('s');
DELETE FROM spread WHERE nextval('s') + 1 = nextval('s') AND id > 100;
