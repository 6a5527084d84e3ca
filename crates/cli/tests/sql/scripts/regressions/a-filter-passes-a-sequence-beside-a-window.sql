-- An outer WHERE was tested before a `nextval` that stands beside a window, so the rows that it dropped got no value.
CREATE TABLE t AS SELECT id FROM generate_series(1, 300) id;
CREATE SEQUENCE s;
CREATE VIEW numbered AS SELECT id, nextval('s') AS n, rank() OVER (ORDER BY id) AS r FROM t;
SELECT * FROM numbered WHERE id = 10;
SELECT currval('s');
SELECT setval('s', 1, false);
SELECT * FROM numbered WHERE id = (SELECT 10);
SELECT currval('s');
CREATE VIEW sorted AS SELECT id, nextval('s') AS n, rank() OVER (PARTITION BY id % 3 ORDER BY id) AS r FROM t ORDER BY id DESC;
SELECT currval('s');
