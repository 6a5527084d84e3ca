-- A join on = ANY of an array column.
-- rows: 20000
CREATE TEMP TABLE s AS SELECT i AS id FROM generate_series(1, $rows) i;
CREATE TEMP TABLE p AS SELECT ARRAY[i, i + 1, i + 2] AS ids FROM generate_series(1, $rows, 7) i;
-- case: join-on-any-array = 85712858
SELECT sum(id) FROM p JOIN s ON s.id = ANY (p.ids);
-- rewritten
SELECT sum(id) FROM p, unnest(ids) u JOIN s ON s.id = u;
