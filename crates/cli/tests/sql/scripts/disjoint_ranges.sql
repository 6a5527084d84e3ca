-- Joins to ranges that do not overlap: with gaps, meeting ends, open and NULL ends, and the type's extremes.
CREATE TABLE tick (id integer, k integer, t bigint) DISTRIBUTED BY (id);
CREATE TABLE version (id integer, k integer, lo bigint, hi bigint) DISTRIBUTED REPLICATED;
INSERT INTO tick SELECT i, i % 9, i * 37 % 330 - 10 FROM generate_series(1, 9000) g(i);
-- Key k has 5k versions. Some ends meet and some leave gaps.
INSERT INTO version SELECT 100 * k + n, k, 10 * n, 10 * n + 10 - n % 3 FROM generate_series(1, 6) a(k), generate_series(0, 29) b(n) WHERE n < 5 * k;
INSERT INTO version VALUES (1, 1, 50, NULL), (2, 2, 100, 100), (3, 2, 100, 120), (4, 3, NULL, 400), (5, 4, 220, 210),
    (6, 5, 250, 9223372036854775807), (7, 5, -9223372036854775808, 0), (8, NULL, 0, 10);
CREATE VIEW totals (name, pairs, total) AS
SELECT 'half open', count(*), sum(tick.id::bigint * v.id) FROM tick JOIN version v ON v.k = tick.k AND t >= lo AND t < hi
UNION ALL SELECT 'open below', count(*), sum(tick.id::bigint * v.id) FROM tick LEFT JOIN version v ON v.k = tick.k AND lo < t AND hi >= t
UNION ALL SELECT 'open', count(*), sum(tick.id::bigint * v.id) FROM tick FULL JOIN version v ON v.k = tick.k AND t > lo AND hi > t
UNION ALL SELECT 'closed', count(*), sum(tick.id::bigint * v.id) FROM tick JOIN version v ON v.k = tick.k AND t BETWEEN lo AND hi
UNION ALL SELECT 'no end', count(*), sum(tick.id::bigint * v.id) FROM tick LEFT JOIN version v ON v.k = tick.k AND t >= lo AND (hi IS NULL OR t < hi)
UNION ALL SELECT 'coalesced', count(*), sum(tick.id::bigint * v.id) FROM tick LEFT JOIN version v ON v.k = tick.k AND t >= lo AND t < coalesce(hi, 9223372036854775807)
UNION ALL SELECT 'no time', count(*), sum(tick.id::bigint * v.id) FROM tick LEFT JOIN version v ON v.k = tick.k AND (t IS NULL OR t >= lo) AND (t IS NULL OR t < hi)
UNION ALL SELECT 'or equal', count(*), sum(tick.id::bigint * v.id) FROM tick JOIN version v ON v.k = tick.k AND t >= lo AND (t < hi OR t = hi AND v.id % 2 = 0)
UNION ALL SELECT 'and more', count(*), sum(tick.id::bigint * v.id) FROM tick LEFT JOIN version v ON v.k = tick.k AND t >= lo AND t < hi AND (tick.id + v.id) % 3 > 0
UNION ALL SELECT 'twice', count(*), sum(tick.id::bigint * v.id) FROM tick JOIN version v ON v.k = tick.k AND t >= lo AND t > lo AND t < hi
UNION ALL SELECT 'a range', count(*), sum(tick.id::bigint * v.id) FROM tick JOIN version v ON v.k = tick.k AND t >= lo AND t - tick.id % 2 < hi
UNION ALL SELECT 'semi', count(*), sum(id) FROM tick WHERE EXISTS (SELECT FROM version v WHERE v.k = tick.k AND t >= lo AND t < hi)
UNION ALL SELECT 'unused', count(*), sum(id) FROM version v WHERE NOT EXISTS (SELECT FROM tick WHERE v.k = tick.k AND t >= lo AND t < hi)
UNION ALL SELECT 'scalar', count(*), sum((SELECT v.id FROM version v WHERE v.k = tick.k AND t >= lo AND t < hi)) FROM tick;
SELECT * FROM totals;

INSERT INTO tick SELECT -2 * k, k, t FROM generate_series(1, 6) g(k), (VALUES (9223372036854775806), (-9223372036854775807)) v(t);
SELECT * FROM totals;
INSERT INTO tick SELECT -2 * k, k, NULL FROM generate_series(1, 6) g(k);
SELECT * FROM totals;
INSERT INTO tick SELECT -2 * k, k, t FROM generate_series(1, 6) g(k), (VALUES (9223372036854775807), (-9223372036854775808)) v(t);
SELECT * FROM totals;
