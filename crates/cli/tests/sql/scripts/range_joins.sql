-- Joins whose residual is a range, with and without keys: nested, empty and NULL intervals, and the type's extremes.
CREATE TABLE tick (id integer, k integer, t bigint) DISTRIBUTED BY (id);
CREATE TABLE span (id integer, k integer, lo bigint, hi bigint, label text) DISTRIBUTED BY (id);
INSERT INTO tick SELECT i, i % 7, CASE WHEN i % 53 > 0 THEN i * 37 % 1000 END FROM generate_series(1, 6000) g(i);
INSERT INTO tick VALUES (0, 1, 9223372036854775807), (-1, 1, -9223372036854775808);
INSERT INTO span
SELECT i, i % 5, CASE WHEN i % 11 > 0 THEN i * 91 % 900 END,
       CASE WHEN i % 13 > 0 THEN i * 91 % 900 + i % 17 - 2 + CASE WHEN i % 29 = 0 THEN 300 ELSE 0 END END, 'span ' || i % 4
FROM generate_series(1, 200) g(i);
INSERT INTO span VALUES (0, 1, 9223372036854775807, 9223372036854775807, 'top'), (-1, 1, -9223372036854775808, -5, 'bottom');

SELECT label, count(*), sum(tick.id * span.id) FROM tick JOIN span ON t BETWEEN lo AND hi GROUP BY label;
SELECT label, count(*), sum(tick.id * span.id) FROM tick JOIN span ON tick.k = span.k AND t > lo AND hi > t GROUP BY label;
SELECT count(*), sum(tick.id - span.id) FROM tick JOIN span ON tick.k = span.k AND t < hi;
SELECT count(*), sum(tick.id - span.id) FROM tick JOIN span ON lo <= t;
SELECT count(*), count(tick.id), count(span.id) FROM tick FULL JOIN span ON tick.k = span.k AND t BETWEEN lo AND hi;
SELECT count(*), sum(id) FROM tick WHERE EXISTS (SELECT FROM span WHERE t BETWEEN lo AND hi AND span.k = tick.k);
SELECT count(*), sum(id) FROM tick WHERE NOT EXISTS (SELECT FROM span WHERE t >= lo AND t < hi);
SELECT count(*), sum(id) FROM span WHERE EXISTS (SELECT FROM tick WHERE t BETWEEN lo AND hi AND span.k = tick.k);
-- Two intervals overlap; a band round a value.
SELECT count(*), sum(a.id * b.id) FROM span a JOIN span b ON a.lo <= b.hi AND a.hi >= b.lo;
SELECT count(*), sum(tick.id * span.id) FROM tick JOIN span ON t BETWEEN span.id * 5 - 2 AND span.id * 5 + 2;
-- A limit that cannot be computed for a row that no pair reaches.
SELECT count(*) FROM tick JOIN span ON tick.k = span.k AND tick.k <> 1 AND t <= hi + 1 AND t >= lo;
