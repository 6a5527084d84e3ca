-- A function with effects may stand in any FROM that is sure to be read, as when a dashboard wraps a report.
CREATE TABLE run (n int);
CREATE TABLE region (id int, name text);
INSERT INTO region VALUES (1, 'north'), (2, 'south'), (3, 'west');
CREATE FUNCTION report(most int) RETURNS TABLE (id int, total bigint) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO run VALUES (most);
    DROP TABLE IF EXISTS pg_temp.report_work;
    CREATE TEMP TABLE report_work AS SELECT i % 3 + 1 AS id, i FROM generate_series(1, most) i;
    RETURN QUERY SELECT w.id, sum(w.i) FROM report_work w GROUP BY 1 ORDER BY 1;
END $$;
SELECT * FROM report(10) WHERE id > 1;
SELECT * FROM report(11) LIMIT 2;
SELECT name, total FROM region JOIN report(12) r USING (id) ORDER BY 1;
SELECT name, total FROM region LEFT JOIN report(1) r ON r.id = region.id WHERE name <> 'west' ORDER BY 1;
SELECT count(*) FROM (SELECT * FROM report(13)) AS virtual_table WHERE 1 = 1 AND total > 0 LIMIT 1000;
WITH rows AS (SELECT * FROM report(14)) SELECT a.id, b.total FROM rows a JOIN rows b USING (id) ORDER BY 1;
SELECT a.total, b.total FROM report(15) a JOIN report(15) b USING (id) ORDER BY 1;
CREATE VIEW monthly AS SELECT * FROM report(16);
SELECT * FROM monthly WHERE id = 2;
DROP VIEW monthly;
CREATE TABLE saved AS SELECT * FROM report(17) WHERE id < 3;
-- A tool that only asks for the columns makes no call.
SELECT * FROM (SELECT * FROM report(100)) t WHERE 1 <> 1 LIMIT 0;
SELECT * FROM report(101) LIMIT 0;
SELECT count(*) FROM report(102) WHERE false;
SELECT n, count(*) FROM run GROUP BY 1 ORDER BY 1;
-- Whether these would make the call depends on rows.
-- expect: 0A000
SELECT * FROM report(103) WHERE EXISTS (SELECT FROM region WHERE id = 7);
-- expect: 0A000
SELECT * FROM region WHERE id IN (SELECT id FROM report(104));
-- expect: 0A000
SELECT * FROM region, report(region.id);
-- Or on a later call, or on what the call itself changes.
CREATE FUNCTION two() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN 2; END $$;
-- expect: 0A000
SELECT * FROM report(105) WHERE two() = 2;
-- expect: 0A000
SELECT * FROM report(106) WHERE two() IS NULL;
-- expect: 0A000
SELECT * FROM report(107) LIMIT two() - 2;
-- expect: 0A000
SELECT * FROM report(108) WHERE to_regclass('no_such_table') IS NULL;
SELECT count(*) FROM run WHERE n > 99;
-- A condition on its rows may use either.
SELECT * FROM report(18) WHERE id = two();
SELECT name, total FROM report(19) r JOIN region ON r.id = region.id AND region.id = two() WHERE 1 = 1;
CREATE FUNCTION chosen() RETURNS SETOF int LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO run VALUES (20);
    PERFORM set_config('report.chosen', '2', false);
    RETURN QUERY SELECT id FROM region;
END $$;
SELECT * FROM chosen() id WHERE id = current_setting('report.chosen', true)::int;
-- So may a call behind a condition that is known before it.
CREATE FUNCTION note(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO run VALUES (n); RETURN n; END $$;
CREATE FUNCTION is_due() RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN NOT EXISTS (SELECT FROM run WHERE n = 204); END $$;
SELECT note(200) WHERE 1 < 2;
SELECT note(201) WHERE 1 > 2;
SELECT CASE WHEN false THEN note(202) WHEN NULL THEN 0 ELSE note(203) END;
SELECT CASE WHEN is_due() THEN note(204) END;
SELECT CASE WHEN is_due() THEN note(204) END;
DO $$ BEGIN FOR i IN 205..208 LOOP PERFORM note(i) WHERE i % 2 = 0; PERFORM CASE i WHEN 207 THEN note(-i) END; END LOOP; END $$;
SELECT n FROM run WHERE abs(n) >= 200 ORDER BY 1;
