-- A run-time filter from a replicated build side is not exchanged, although its scan lies beyond a motion. A higher
-- join's filter once thinned that build side differently on each segment, and matches were lost.
CREATE TABLE small (a int, b int) DISTRIBUTED REPLICATED;
INSERT INTO small VALUES (3, 8), (2, 15), (1, 7), (3, 18), (3, 0), (1, 14), (0, 9), (1, 4), (3, 2), (4, 2), (3, 10);
CREATE TABLE spread (id int, v int) DISTRIBUTED BY (id);
INSERT INTO spread SELECT i, i FROM generate_series(1, 63) i;
SET ledgerline.exaggeration = 2;
SELECT count(v) FROM spread r1 RIGHT JOIN small r2 ON r1.id = r2.a RIGHT JOIN small r3 ON r2.b = r3.a;
SET ledgerline.exaggeration = 14;
SELECT count(v) FROM spread r1 RIGHT JOIN small r2 ON r1.id = r2.a RIGHT JOIN small r3 ON r2.b = r3.a;
SET ledgerline.exaggeration = 19;
SELECT count(v) FROM spread r1 RIGHT JOIN small r2 ON r1.id = r2.a RIGHT JOIN small r3 ON r2.b = r3.a;
SET ledgerline.exaggeration = 31;
SELECT count(v) FROM spread r1 RIGHT JOIN small r2 ON r1.id = r2.a RIGHT JOIN small r3 ON r2.b = r3.a;

-- Three deep: the middle filter is from a replicated side too, and crosses no motion, but it thins the lowest one's
-- build side. So the highest filter must be exchanged. It is a filter of keys in one query, and of a range in the other.
SET ledgerline.exaggeration = 19;
SELECT count(r1.v) FROM spread r1 RIGHT JOIN small r2 ON r1.id = r2.a JOIN small r3 ON r2.b = r3.a RIGHT JOIN spread r4 ON r3.b = r4.v;
SELECT count(r1.v) FROM spread r1 RIGHT JOIN small r2 ON r1.id = r2.a RIGHT JOIN small r3 ON r2.b = r3.a RIGHT JOIN small r4 ON r3.b < r4.b;
SET ledgerline.exaggeration = 31;
SELECT count(r1.v) FROM spread r1 RIGHT JOIN small r2 ON r1.id = r2.a JOIN small r3 ON r2.b = r3.a RIGHT JOIN spread r4 ON r3.b = r4.v;
SELECT count(r1.v) FROM spread r1 RIGHT JOIN small r2 ON r1.id = r2.a RIGHT JOIN small r3 ON r2.b = r3.a RIGHT JOIN small r4 ON r3.b < r4.b;
