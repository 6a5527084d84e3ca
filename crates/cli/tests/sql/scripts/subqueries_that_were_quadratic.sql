-- Found by the fuzzer. Each takes milliseconds, and used to try billions of pairs of rows.
CREATE TABLE big (id int, a int) DISTRIBUTED BY (id);
INSERT INTO big SELECT n, n % 7 FROM generate_series(1, 150000) n;
CREATE TABLE small (k int, x int) DISTRIBUTED BY (k);
INSERT INTO small VALUES (1, 10), (2, 20), (3, 0);
ANALYZE big, small;
SET statement_timeout = '30s';

-- A subquery waits for the limit whichever rules are disabled, unless the order depends on it.
SELECT id, (SELECT count(*) FROM big b WHERE b.id > big.id) FROM big ORDER BY 1 DESC LIMIT 3;
SELECT k, (SELECT max(id) FROM big WHERE a = k) FROM small ORDER BY 2, 1 LIMIT 2;

-- A subquery that few rows reach is computed for those rows, and a limit under an inequality is taken once for all rows.
CREATE TABLE bigger AS SELECT n FROM generate_series(1, 500000) n DISTRIBUTED BY (n);
ANALYZE bigger;
SET ledgerline.disabled_rules = '';
SELECT n, (SELECT max(b.n) FROM bigger b WHERE b.n > bigger.n) FROM bigger ORDER BY n LIMIT 3;
SELECT count(CASE WHEN n = 1 THEN (SELECT max(b.n) FROM bigger b WHERE b.n > bigger.n) END) FROM bigger;
SELECT count((SELECT b.id FROM big b WHERE b.id <= big.id LIMIT 1)) FROM big;
RESET ledgerline.disabled_rules;

-- An outer join whose only key is a subquery's result is still a hash join when subqueries are exact.
SET ledgerline.speculative_subqueries = off;
SELECT count(*), count(b.id) FROM (SELECT (SELECT x FROM small WHERE k = a) + id AS next FROM big) s LEFT JOIN big b ON b.id = s.next;
SELECT count(*), count(next) FROM big b LEFT JOIN (SELECT (SELECT x FROM small WHERE k = a) + id AS next FROM big) s ON b.id = s.next;
