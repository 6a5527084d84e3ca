-- A limit of no rows never runs its input, with ties or without.
CREATE TABLE divisors (n int) DISTRIBUTED BY (n);
INSERT INTO divisors VALUES (0), (1), (2);
SELECT 1 / n FROM divisors ORDER BY 1 FETCH FIRST 0 ROWS WITH TIES;
SELECT sum(1 / n) FROM divisors ORDER BY 1 OFFSET 1 FETCH FIRST 0 ROWS WITH TIES;
SELECT count(*) FROM divisors a JOIN (SELECT 1 / n AS m FROM divisors GROUP BY 1) b ON a.n = b.m LIMIT 0;
