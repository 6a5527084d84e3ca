-- A frame's offset, a count of rows or a fraction that is not valid fails only if a row needs its query.
CREATE TABLE t AS SELECT id FROM generate_series(1, 6) id;
CREATE TABLE nothing (id int);
SELECT id, CASE WHEN id > 100 THEN (SELECT count(*) OVER (ROWS -1 PRECEDING) FROM t) END FROM t ORDER BY 1;
SELECT id, CASE WHEN id > 100 THEN (SELECT count(*) OVER (ORDER BY id GROUPS BETWEEN 1 PRECEDING AND NULL FOLLOWING) FROM t) END FROM t ORDER BY 1;
SELECT id, coalesce(id, (SELECT sum(u.id) OVER w FROM t u WHERE u.id = t.id WINDOW w AS (ORDER BY u.id RANGE NULL PRECEDING))) FROM t ORDER BY 1;
SELECT id, id > 0 OR id IN (SELECT sum(count(*)) OVER (ROWS -1 PRECEDING) FROM t GROUP BY id) FROM t ORDER BY 1;
SELECT id, CASE WHEN id > 100 THEN (SELECT count(*) OVER (ORDER BY now() RANGE current_user::text::interval PRECEDING)) END FROM t ORDER BY 1;
SELECT (SELECT count(*) OVER (ROWS -1 PRECEDING) FROM t) FROM nothing;
WITH unread AS (SELECT count(*) OVER (ROWS -1 PRECEDING) FROM t LIMIT -1) SELECT 1;
WITH w AS (SELECT count(*) OVER (ROWS -1 PRECEDING) AS n FROM t) SELECT id, CASE WHEN id > 100 THEN (SELECT max(n) FROM w) END FROM t ORDER BY 1;

-- It fails for a row that does, even if the query has no rows, or nothing would be left of them.
SELECT CASE WHEN id > 5 THEN (SELECT count(*) OVER (ROWS -1 PRECEDING) FROM t LIMIT 1) END FROM t;
SELECT CASE WHEN id > 5 THEN (SELECT count(*) OVER (ROWS NULL PRECEDING) FROM nothing) END FROM t;
SELECT (SELECT count(*) OVER (ROWS -1 PRECEDING) FROM t u WHERE u.id = -t.id) FROM t;
SELECT (SELECT n FROM (SELECT id, count(*) OVER (PARTITION BY id ROWS -1 PRECEDING) AS n FROM t) q WHERE id = 1);
SELECT (SELECT count(*) OVER (ORDER BY now() RANGE current_user::text::interval PRECEDING));
WITH w AS (SELECT count(*) OVER (ROWS -1 PRECEDING) AS n FROM t) SELECT max(n) FROM w;
WITH w AS (SELECT id FROM t LIMIT -1) SELECT count(*) FROM w;
SELECT count(*) OVER (ROWS -1 PRECEDING) FROM nothing;

CREATE FUNCTION moving() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(id) OVER (ORDER BY id ROWS -1 PRECEDING) FROM t ORDER BY id DESC';
CREATE FUNCTION first_of(rows int) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(id) FROM (SELECT id FROM t ORDER BY id LIMIT $1) q';
SELECT id, CASE WHEN id > 100 THEN moving() + first_of(-1) ELSE first_of(2) END FROM t ORDER BY 1;
SELECT moving();
SELECT first_of(-1);

CREATE FUNCTION by_variable(is_needed bool, word text, which int) RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
    RETURN CASE which
        WHEN 1 THEN (SELECT sum(CASE WHEN is_needed AND which = 1 THEN (SELECT id FROM t ORDER BY id LIMIT word::int) END) FROM t)
        WHEN 2 THEN (SELECT sum(CASE WHEN is_needed AND which = 2 THEN (SELECT max(id) FROM (TABLE t OFFSET word::int) q) END) FROM t)
        WHEN 3 THEN (SELECT sum(CASE WHEN is_needed AND which = 3 THEN (SELECT count(*) OVER (ROWS word::int PRECEDING)) END) FROM t)
        WHEN 4 THEN (SELECT sum(CASE WHEN is_needed AND which = 4 THEN (SELECT percentile_disc(word::float8) WITHIN GROUP (ORDER BY id) FROM t) END) FROM t)
        WHEN 5 THEN (SELECT sum(CASE WHEN is_needed AND which = 5 THEN (SELECT count(*) FROM t TABLESAMPLE BERNOULLI (word::real)) END) FROM t)
    END;
END $$;
SELECT by_variable(false, 'all', 1), by_variable(false, 'all', 2), by_variable(false, 'all', 3), by_variable(false, 'all', 4), by_variable(false, 'all', 5);
SELECT by_variable(true, '1', 1), by_variable(true, '1', 3), by_variable(true, '1', 4);
SELECT by_variable(true, 'all', 1);
SELECT by_variable(true, 'all', 2);
SELECT by_variable(true, 'all', 3);
SELECT by_variable(true, 'all', 4);
SELECT by_variable(true, 'all', 5);
WITH w AS (SELECT percentile_cont(ARRAY[1 / 0]::float8[]) WITHIN GROUP (ORDER BY id) FROM t) TABLE w;
