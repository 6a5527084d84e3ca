-- Correlated and quantified subqueries that would be quadratic if they were run row by row. See journal/subqueries.md.
DROP TABLE IF EXISTS o, i;
CREATE TABLE o (id integer, k integer, v integer) DISTRIBUTED BY (id);
CREATE TABLE i (id integer, k integer, v integer) DISTRIBUTED BY (id);
INSERT INTO o SELECT g, g % 200000, nullif(g % 1000, 7) FROM generate_series(1, 1000000) g;
INSERT INTO i SELECT g, g % 300000, nullif(g % 997, 3) FROM generate_series(1, 2000000) g;

SELECT count(*) FROM o WHERE EXISTS (SELECT FROM i WHERE i.k = o.k AND i.v > o.v);
SELECT count(*) FROM o WHERE v > (SELECT avg(v) FROM i WHERE i.k = o.k);
SELECT count(*) FROM o WHERE id < 100 AND v > (SELECT avg(v) FROM i WHERE i.k = o.k);
SELECT sum(t.v) FROM o, LATERAL (SELECT v FROM i WHERE i.k = o.k ORDER BY v, id LIMIT 2) t;
SELECT sum(t.v) FROM o, LATERAL (SELECT v FROM i WHERE i.k = o.k ORDER BY v, id LIMIT 2) t WHERE o.id < 100;
SELECT count(*) FROM o WHERE v NOT IN (SELECT v FROM i WHERE i.k = o.k);
SELECT count(*) FROM o WHERE k NOT IN (SELECT k+150000 FROM i);
SELECT count(*) FROM o WHERE (k,id) NOT IN (SELECT k,id FROM i);
SELECT count(*) FROM o WHERE id > ALL (SELECT k FROM i);
SELECT sum((SELECT count(*) FROM i WHERE i.k = o.k AND i.v < o.v)) FROM o;
SELECT count(*) FROM o WHERE EXISTS (SELECT FROM i WHERE i.k=o.k) OR id IN (SELECT v FROM i);
