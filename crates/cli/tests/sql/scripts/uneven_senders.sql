-- One or two segments have thousands of rows, and the others a few or none. In a relayed motion, some senders
-- therefore hand their rows to a collector while others of the same row of the grid bypass it.
CREATE TABLE lopsided (home integer, id integer, far bigint, label text) DISTRIBUTED BY (home);
INSERT INTO lopsided
SELECT CASE WHEN i % 2 = 0 THEN 1 WHEN i % 500 = 1 THEN i ELSE 2 END, i, CASE WHEN i % 7 > 0 THEN i * 3000000::bigint END, 'label ' || i % 5
FROM generate_series(1, 6000) AS g(i);

SELECT count(DISTINCT id), count(DISTINCT far), sum(DISTINCT far) FROM lopsided;
SELECT a.label, count(*), sum(b.far), min(b.label) FROM lopsided a JOIN lopsided b ON b.id = a.id + 1 GROUP BY a.label ORDER BY 1;
-- Every row goes to one receiver, so one relay in each row has many rows and the others none.
SELECT max(place), sum(place * id) FROM (SELECT id, row_number() OVER (PARTITION BY id / 10000 ORDER BY id) AS place FROM lopsided) ranked;
-- A broadcast.
SELECT count(*), sum(a.id), count(b.far) FROM lopsided a JOIN lopsided b ON a.id % 20 = 0 AND b.id % 8 < 2 AND a.id < b.id % 100;
-- The receivers have no build rows, and hang up.
SELECT count(*) FROM lopsided a JOIN lopsided b ON b.id = a.id + 1 AND b.far % 3000000 = 1;
