-- An int2vector starts at subscript 0, which a column of plain arrays cannot hold. That matters only if subscripts are read.
SELECT count(*) FROM (SELECT '{1}'::int2[] AS k UNION ALL SELECT '2 1'::int2vector) both_kinds WHERE 1 = ANY (k);
CREATE TABLE t (a int, b int, c int, PRIMARY KEY (c, a));
CREATE INDEX ON t (b);
CREATE VIEW keys AS SELECT 'index' AS kind, cardinality(k) AS width, n, place
FROM (SELECT indkey AS k FROM pg_index WHERE indrelid = 't'::regclass UNION ALL SELECT '{7}'::int2[]) u, unnest(k) WITH ORDINALITY e (n, place);
SELECT * FROM keys;
WITH u AS (SELECT conrelid AS id, conkey AS k FROM pg_constraint UNION ALL SELECT indrelid, indkey FROM pg_index)
SELECT attname, array_to_string(k, ' '), k @> '{3}', (SELECT count(*) FROM u WHERE id = attrelid)
FROM u JOIN pg_attribute ON attrelid = id AND attnum = ANY (k) WHERE id = 't'::regclass;
SELECT unnest(k) FROM (SELECT '23 25'::oidvector AS k UNION ALL SELECT '{16}'::oid[]) u;
-- expect: 0A000
SELECT k[1] FROM (SELECT '{1}'::int2[] AS k UNION ALL SELECT '2 1'::int2vector) u WHERE 1 = ANY (k);
-- expect: 0A000
SELECT '{1}'::int2[] UNION ALL SELECT '2 1'::int2vector;
-- expect: 0A000
SELECT count(*) FROM (SELECT '{1}'::int2[] UNION SELECT '1'::int2vector) u;
-- expect: 0A000
SELECT count(DISTINCT k) FROM (SELECT '{1}'::int2[] AS k UNION ALL SELECT '1'::int2vector) u;
-- expect: 0A000
WITH u AS MATERIALIZED (SELECT '{1}'::int2[] AS k UNION ALL SELECT '2 1'::int2vector) SELECT (SELECT array_lower(k, 1)) FROM u;
-- expect: 0A000
CREATE TABLE kept AS SELECT '{1}'::int2[] AS k UNION ALL SELECT '2 1'::int2vector;
