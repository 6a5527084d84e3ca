-- Two rare conditions that once ran, with the wrong number of calls, are refused with 0A000: a correlated subquery that calls `random()`
-- where it chooses a replicated table's rows to change, and a comparison of rows with a volatile field in a FULL JOIN.
-- Cause: the first numbers the outer rows on one segment, so the copies cannot each find their own. The second computes its field beforehand.
CREATE TABLE r (id int) DISTRIBUTED REPLICATED;
INSERT INTO r VALUES (1), (2);
CREATE TABLE t AS SELECT id FROM generate_series(1, 3) id;
UPDATE r SET id = id WHERE EXISTS (SELECT FROM t WHERE t.id = r.id AND random() < 2);
SELECT count(*) FROM t a FULL JOIN t b ON a.id = b.id AND (a.id + random() * 0, 1) < (b.id, 2);
