-- Calls beneath a limit over a union or a numbering, or beneath a correlated one. An effect that cannot be exact is refused.
-- A `nextval` that follows a statement counts its calls. Where there is only a `setval`, the statement may leave a gap.
CREATE SEQUENCE s;
CREATE TABLE t (id int, k int);
CREATE TABLE o (id int, k int);
CREATE TABLE i (id int);
INSERT INTO t SELECT id, id % 3 + 1 FROM generate_series(1, 12) id;
INSERT INTO o SELECT id, nullif(id % 4, 3) FROM generate_series(1, 9) id;
INSERT INTO i VALUES (1), (2), (3);
SELECT set_config('my.last', '0', false);

SELECT count(*) FROM (SELECT id, k, nextval('s') AS n FROM t UNION ALL SELECT id, k, nextval('s') AS n FROM t LIMIT 14) q;
SELECT setval('s', 1, false);
SELECT count(DISTINCT n) FROM (SELECT id, k, nextval('s') AS n FROM t UNION ALL SELECT id, k, nextval('s') AS n FROM t LIMIT 5) q;
SELECT setval('s', 1, false);
SELECT count(DISTINCT n) FROM (SELECT id, k, nextval('s') AS n FROM t UNION ALL SELECT id, k, nextval('s') AS n FROM t UNION ALL SELECT id, k, nextval('s') AS n FROM t LIMIT 3 OFFSET 11) q;
SELECT setval('s', 1, false);
SELECT count(*) FROM (SELECT id, k, 0 FROM t UNION ALL SELECT id, k, nextval('s') AS n FROM t LIMIT 5) q;
SELECT setval('s', 1, false);
SELECT count(*) FROM (SELECT id, k, 0 FROM t UNION ALL SELECT id, k, nextval('s') AS n FROM t LIMIT 15) q;
SELECT setval('s', 1, false);
SELECT count(*) FROM (SELECT id, k, nextval('s') AS n FROM t UNION ALL SELECT id, k, 0 FROM t UNION ALL SELECT id, k, nextval('s') AS n FROM t LIMIT 26) q;
SELECT setval('s', 1, false);
SELECT count(*) FROM (SELECT id, k, nextval('s') AS n FROM t UNION ALL SELECT id, k, nextval('s') AS n FROM t LIMIT 100) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT count(*) FROM (SELECT id, k, nextval('s') AS n FROM t UNION ALL SELECT id, k, nextval('s') AS n FROM t LIMIT (SELECT 14)) q;
SELECT setval('s', 1, false);
-- expect: 0A000
SELECT set_config('my.last', 1::text, false)::int UNION ALL SELECT set_config('my.last', 2::text, false)::int LIMIT 1;
SELECT current_setting('my.last');
-- expect: 0A000
SELECT id FROM t WHERE id = 3 UNION ALL SELECT set_config('my.last', 2::text, false)::int LIMIT 1;
SELECT current_setting('my.last');
-- expect: 0A000
SELECT id FROM t WHERE id = 30 UNION ALL SELECT set_config('my.last', 2::text, false)::int LIMIT 1;
SELECT current_setting('my.last');
-- expect: 0A000
(SELECT id, k, set_config('my.last', id::text, false)::int AS n FROM t ORDER BY id) UNION ALL (SELECT id, k, set_config('my.last', id::text, false)::int AS n FROM t ORDER BY id) LIMIT 3 OFFSET 10;
SELECT current_setting('my.last');
(SELECT id, k, set_config('my.last', id::text, false)::int AS n FROM t ORDER BY id) UNION ALL (SELECT id, k, 0 FROM t ORDER BY id) LIMIT 5;
SELECT current_setting('my.last');
-- expect: 0A000
SELECT n + 1 FROM ((SELECT id, k, set_config('my.last', id::text, false)::int AS n FROM t ORDER BY id) UNION ALL (SELECT id, k, set_config('my.last', id::text, false)::int AS n FROM t ORDER BY id)) u WHERE n > 10 LIMIT 3;
SELECT current_setting('my.last');

SELECT 1 AS b, id, nextval('s') > 0 FROM (SELECT id FROM t ORDER BY id) d UNION ALL SELECT 2, id, nextval('s') > 0 FROM (SELECT id FROM t ORDER BY id) d ORDER BY 1, 2 LIMIT 3;
SELECT nextval('s'), setval('s', 1, false);
SELECT count(*) FROM (SELECT nextval('s') FROM t EXCEPT SELECT id FROM i LIMIT 3) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY id) AS r FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE n > 1) q WHERE r <= 1 ORDER BY id;
SELECT nextval('s'), setval('s', 1, false);

SELECT * FROM (SELECT row_number() OVER (), n FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d) q WHERE n > 3 LIMIT 2;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT row_number() OVER () AS r, * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d) q WHERE n > 3 AND k = 1 AND r > 6 LIMIT 1;
SELECT setval('s', 1, false);
-- expect: 0A000
SELECT * FROM (SELECT row_number() OVER () AS r, n + 1 AS m FROM (SELECT id, k, set_config('my.last', id::text, false)::int AS n FROM t ORDER BY id) d) q WHERE m > 3 LIMIT 2 OFFSET 1;
SELECT current_setting('my.last');
SELECT * FROM (SELECT row_number() OVER (), n FROM (SELECT nextval('s') AS n FROM t ORDER BY k, id) d) q WHERE n > 3 LIMIT 4;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT row_number() OVER (), n FROM (SELECT nextval('s') AS n FROM generate_series(1, 20)) d) q WHERE n > 3 LIMIT 4;
SELECT setval('s', 1, false);
SELECT count(DISTINCT n) FROM (SELECT * FROM (SELECT row_number() OVER (), n FROM (SELECT id, k, nextval('s') AS n FROM t) d) q WHERE n > 3 LIMIT 4) r;
SELECT setval('s', 1, false);

-- expect: 0A000
SELECT id, (SELECT n FROM (SELECT id, k, set_config('my.last', id::text, false)::int AS n FROM t ORDER BY id) d WHERE n > o.id LIMIT 1) FROM (SELECT * FROM o ORDER BY id) o;
SELECT current_setting('my.last');
SELECT count((SELECT id FROM t WHERE id > o.id AND nextval('s') > 0 LIMIT 1)) FROM o;
SELECT setval('s', 1, false);
-- expect: 0A000
SELECT o.id, q.* FROM (SELECT * FROM o ORDER BY id) o LEFT JOIN LATERAL (SELECT * FROM (SELECT id, k, set_config('my.last', id::text, false)::int AS n FROM t ORDER BY id) d WHERE n > o.id + 5 LIMIT 2) q ON true;
SELECT current_setting('my.last');
SELECT id, (SELECT n FROM (SELECT id, k, nextval('s') AS n FROM t WHERE id > o.id ORDER BY id) d WHERE n % 3 = 0 ORDER BY id DESC LIMIT 1) FROM (SELECT * FROM o ORDER BY id) o;
SELECT nextval('s'), setval('s', 1, false);
