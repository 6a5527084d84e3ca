-- The fuzzer found these shapes. Joining `big` to itself on `k` makes 10 billion rows, and no result needs any of them.
SET statement_timeout = '60s';
SET ledgerline.disabled_rules = '';
CREATE TABLE big (id int, k int, v int) DISTRIBUTED BY (id);
INSERT INTO big SELECT n, 1, n % 10 * 2 FROM generate_series(1, 100000) n;
CREATE TABLE small (id int, v int) DISTRIBUTED BY (id);
INSERT INTO small SELECT n, n * 2 + 1 FROM generate_series(0, 9) n;
ANALYZE big;
ANALYZE small;

-- The kept side of an outer join is empty, and the other side is the one that is hashed.
SELECT count(*), max(pairs.top) FROM (SELECT * FROM big WHERE v % 2 <> 0) s
LEFT JOIN (SELECT max(a.id # b.id) AS top FROM big a JOIN big b USING (k)) pairs ON s.id < pairs.top;

-- Two readers of a WITH query are both joined to something empty. In the second, no table is empty, but two have no match.
WITH pairs AS MATERIALIZED (SELECT a.v, max(a.id # b.id) AS top FROM big a JOIN big b USING (k) GROUP BY a.v)
SELECT id, (SELECT min(top) FROM pairs WHERE top > s.id) FROM small s WHERE v % 2 = 0
UNION ALL
SELECT s.id, (SELECT max(top) FROM pairs WHERE top > s.id) FROM small s JOIN big ON s.v = big.v;

-- The same in a transaction that has written. The probes must see its rows, and the statement must write once.
BEGIN;
INSERT INTO small VALUES (10, 20);
INSERT INTO small
SELECT s.id + 1, pairs.top FROM (SELECT * FROM big WHERE v % 2 <> 0) s
LEFT JOIN (SELECT max(a.id # b.id) AS top FROM big a JOIN big b USING (k)) pairs ON s.id < pairs.top
UNION ALL
SELECT s.id + 2, big.v FROM small s JOIN big ON s.v = big.id WHERE s.v % 2 = 0;
COMMIT;
SELECT * FROM small ORDER BY id;
RESET ledgerline.disabled_rules;

-- Nothing is empty here. But the subquery can fail, so it waits for the cross join, and only then can `far` be joined by a key.
-- The planner used to cross `few` with `far` first, as the smaller product, and so formed 4 billion rows.
CREATE TABLE few (id int) DISTRIBUTED REPLICATED;
INSERT INTO few VALUES (1), (2);
SELECT count(*) FROM (
    SELECT (SELECT count(*) FROM small WHERE small.id = near.id / near.k) AS matches FROM big near CROSS JOIN few
) counted JOIN (SELECT * FROM big WHERE id <= 20000) far ON matches = far.id;

-- No row moves here, so all segments but one have finished writing when the statement is run again. They must not write twice.
SET ledgerline.disabled_rules = '';
CREATE TABLE skewed (id int, k int, v int) DISTRIBUTED BY (k);
INSERT INTO skewed SELECT * FROM big;
CREATE TABLE spread (k int, n int) DISTRIBUTED BY (k);
INSERT INTO spread SELECT n, 0 FROM generate_series(1, 30) n;
ANALYZE skewed;
CREATE VIEW spread_keys AS
SELECT k, top FROM (SELECT * FROM skewed WHERE v % 2 <> 0) s
LEFT JOIN (SELECT k, max(a.id # b.id) AS top FROM skewed a JOIN skewed b USING (k) GROUP BY k) pairs USING (k)
UNION ALL
SELECT k, n FROM spread;
INSERT INTO spread SELECT * FROM spread_keys;
SELECT count(*), sum(n) FROM spread;
