-- The fuzzer found this. Joining `big` to itself on `k` makes 40 billion pairs, but a condition on one side rejects nearly every row.
SET statement_timeout = '60s';
CREATE TABLE big (id int, k int, t text) DISTRIBUTED BY (id);
INSERT INTO big SELECT n, 1, 'b' || n FROM generate_series(1, 200000) n;
ANALYZE big;

-- PostgreSQL would try every pair. So these go to Ledgerline alone, and divide by zero if their count is right.
-- expect: 22012
SELECT 1 / (count(b.id) - 200000) FROM big a LEFT JOIN big b ON a.k = b.k AND a.t LIKE 'b7';
-- expect: 22012
SELECT 1 / (count(*) - 399999) FROM big a FULL JOIN big b ON a.k = b.k AND a.t LIKE 'b7';
-- expect: 22012
SELECT 1 / (count(*) - 399999) FROM big a FULL JOIN big b ON a.k = b.k AND b.t LIKE 'b7';
-- expect: 22012
SELECT 1 / (count(*) - 199999) FROM big a WHERE NOT EXISTS (SELECT 1 FROM big b WHERE a.k = b.k AND a.id <> b.id AND a.t LIKE 'b7');
-- expect: 22012
SELECT 1 / (count(*) - 2) FROM big a WHERE a.id = 9 OR EXISTS (SELECT 1 FROM big b WHERE a.k = b.k AND a.id <> b.id AND a.t LIKE 'b7');

-- The rows whose `d` is zero have no partner, so nothing is divided by it. All the rows of one key fail the other conditions.
CREATE TABLE l (id int, k text, d int) DISTRIBUTED BY (id);
CREATE TABLE r (id int, k text, d int) DISTRIBUTED BY (id);
INSERT INTO l SELECT n, 'key ' || n % 5, CASE WHEN n % 5 = 0 THEN 0 ELSE nullif(1 + n % 4, 3) END FROM generate_series(1, 40) n;
INSERT INTO r SELECT n, 'key ' || (1 + n % 5), CASE WHEN n % 5 = 4 THEN 0 ELSE nullif(1 + n % 3, 2) END FROM generate_series(1, 30) n;
SELECT l.id, r.id FROM l LEFT JOIN r ON l.k = r.k AND 4 / l.d > 1;
SELECT l.id, r.id FROM l FULL JOIN r ON l.k = r.k AND 4 / l.d > 1 AND 4 / r.d > 1;
SELECT l.id, r.id FROM l FULL JOIN r ON l.k = r.k AND l.k <> 'key 1' AND r.k <> 'key 2' AND l.d < 3 AND r.d > 1 AND l.id < r.id;
SELECT l.id, r.id FROM l FULL JOIN r ON l.k = r.k AND r.id < 0;

-- A row that has a partner does fail.
SELECT l.id, r.id FROM l FULL JOIN r ON l.k = r.k AND 4 / (l.d - 1) > 1;
SELECT l.id, r.id FROM l FULL JOIN r ON l.k = r.k AND 4 / (r.d - 1) > 1;
