-- A join on a range of texts, such as postcodes.
-- rows: 40000
CREATE TEMP TABLE s AS SELECT lpad(i::text, 7, '0') AS postcode FROM generate_series(1, $rows) i;
CREATE TEMP TABLE z AS SELECT lpad((i * 10)::text, 7, '0') AS lo, lpad((i * 10 + 9)::text, 7, '0') AS hi, i % 40 AS zone FROM generate_series(0, $rows / 10) i;
-- case: text-range-join = 780000
SELECT sum(zone) FROM s JOIN z ON postcode BETWEEN lo AND hi;
-- rewritten
SELECT sum(zone) FROM s JOIN z ON postcode::int BETWEEN lo::int AND hi::int;
