-- The fuzzer found this. A filter makes a subquery's full join a left join. If that is seen only after decorrelation,
-- the outer rows are joined to the subquery's values on a COALESCE of both sides, and every pair of them is tried.
SET statement_timeout = '60s';
SET ledgerline.disabled_rules = '';
CREATE TABLE big (id int, d int) DISTRIBUTED BY (id);
INSERT INTO big SELECT n, n % 3 FROM generate_series(1, 300000) n;
CREATE TABLE s (b int) DISTRIBUTED BY (b);
INSERT INTO s VALUES (1), (1), (2), (NULL);
CREATE TABLE t (b int, e int) DISTRIBUTED BY (b);
INSERT INTO t VALUES (1, 2), (1, 5), (2, 1), (NULL, 2), (0, NULL);
ANALYZE big;
ANALYZE s;
ANALYZE t;

SELECT count(*), count(c), sum(e) FROM big, LATERAL (
    SELECT x.c, t.e FROM (SELECT count(*) OVER (ORDER BY b) AS c FROM s WHERE s.b = big.id) x
    FULL JOIN t ON x.c = t.e WHERE t.b = abs(big.d)) y;
SELECT id, y.* FROM big, LATERAL (
    SELECT x.c, t.e FROM (SELECT count(*) OVER (ORDER BY b) AS c FROM s WHERE s.b = big.id) x
    FULL JOIN t ON x.c = t.e + big.d WHERE x.c >= big.d) y WHERE id < 6;
SELECT id, y.* FROM big, LATERAL (
    SELECT x.c, t.e FROM (SELECT count(*) OVER (ORDER BY b) AS c FROM s WHERE s.b = big.id) x
    FULL JOIN t ON x.c = t.e WHERE t.b IS DISTINCT FROM big.d) y WHERE id < 6;
