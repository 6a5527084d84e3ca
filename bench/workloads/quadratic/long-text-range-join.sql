-- A join on ranges of paths, in three folders whose names are 120 bytes long. The paths are stored in no order.
-- rows: 20000
CREATE TEMP TABLE s AS SELECT repeat((i % 3)::text, 120) || lpad((i / 3)::text, 7, '0') AS path FROM generate_series(1::bigint, $rows) n, LATERAL (SELECT n * 7919 % $rows AS i) q;
CREATE TEMP TABLE z AS SELECT folder || lpad((i / 3 * 2)::text, 7, '0') AS lo, folder || lpad((i / 3 * 2 + 1)::text, 7, '0') AS hi, i % 40 AS zone
    FROM generate_series(0, $rows / 2) i, repeat((i % 3)::text, 120) folder;
-- case: long-text-range-join
SELECT sum(zone) FROM s JOIN z ON path BETWEEN lo AND hi;
-- rewritten
SELECT sum(zone) FROM s JOIN z ON right(path, 8)::int BETWEEN right(lo, 8)::int AND right(hi, 8)::int;
