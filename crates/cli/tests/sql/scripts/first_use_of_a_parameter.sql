-- An untyped parameter takes its type from its first use, in the order in which PostgreSQL reads the clauses.
CREATE TABLE stop (id int PRIMARY KEY, at timestamp, day date, code text);
INSERT INTO stop VALUES (1, '2024-01-31 09:00', '2024-01-31', '007'), (7, '2024-01-31 20:00', '2024-01-30', '7');
CREATE FUNCTION hour_of(at timestamp) RETURNS int LANGUAGE sql AS 'SELECT extract(hour FROM at)::int';
CREATE FUNCTION minute_of(at timestamp) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN extract(minute FROM at); END';

PREPARE list_before_where AS SELECT id, at <= $1 FROM stop WHERE day <= $1;
EXECUTE list_before_where ('2024-01-31 18:30');
PREPARE from_before_list AS SELECT a.id, a.day <= $1 FROM stop a JOIN stop b ON a.id = b.id AND b.at <= $1;
EXECUTE from_before_list ('2024-01-31 18:30');
PREPARE where_before_having AS SELECT id FROM stop WHERE at <= $1 GROUP BY id HAVING max(day) <= $1;
EXECUTE where_before_having ('2024-01-31 18:30');
PREPARE when_before_else AS SELECT id, CASE WHEN at <= $1 THEN NULL ELSE day <= $1 END FROM stop;
EXECUTE when_before_else ('2024-01-31 18:30');
PREPARE inlined AS SELECT hour_of($1), day <= $1 FROM stop;
EXECUTE inlined ('2024-01-31 18:30');
PREPARE interpreted AS SELECT minute_of($1), day <= $1 FROM stop;
EXECUTE interpreted ('2024-01-31 18:30');
PREPARE in_a_window AS SELECT lag(at, 1, $1) OVER (ORDER BY id), day <= $1 FROM stop;
EXECUTE in_a_window ('2024-01-31 18:30');
PREPARE in_an_aggregate AS SELECT string_agg(code, $1 ORDER BY id), count(*) FILTER (WHERE id = $1::int) FROM stop;
EXECUTE in_an_aggregate ('007');
PREPARE beside_a_subquery AS SELECT id FROM stop WHERE $1 >= ANY (SELECT at FROM stop) AND day <= $1;
EXECUTE beside_a_subquery ('2024-01-31 18:30');
PREPARE in_a_union AS SELECT at FROM stop UNION ALL SELECT $1 UNION ALL SELECT day FROM stop WHERE day <= $1;
EXECUTE in_a_union ('2024-01-31 18:30');
PREPARE by_another AS SELECT $1::int FROM stop WHERE $1 + $2 = id;
EXECUTE by_another (3, 4);

PREPARE returning_before_set AS UPDATE stop SET day = $1 RETURNING id, at <= $1;
EXECUTE returning_before_set ('2024-01-31 18:30');
PREPARE values_before_conflict AS INSERT INTO stop (id, at) VALUES (2, $1) ON CONFLICT (id) DO UPDATE SET day = $1 RETURNING at;
EXECUTE values_before_conflict ('2024-01-31 18:30');
PREPARE set_before_where AS INSERT INTO stop VALUES (1) ON CONFLICT (id) DO UPDATE SET at = $1 WHERE stop.day <= $1 RETURNING at;
EXECUTE set_before_where ('2024-01-31 18:30');
PREPARE with_before_body AS WITH first AS (INSERT INTO stop (id, at) VALUES (4, $1) ON CONFLICT DO NOTHING) INSERT INTO stop (id, day) VALUES (5, $1);
EXECUTE with_before_body ('2024-01-31 18:30');
PREPARE clause_by_clause AS MERGE INTO stop USING (VALUES (5), (6)) new (id) ON stop.id = new.id
    WHEN NOT MATCHED THEN INSERT (id, at) VALUES (new.id, $1) WHEN MATCHED AND day <= $1 THEN UPDATE SET day = $1;
EXECUTE clause_by_clause ('2024-01-31 18:30');
SELECT * FROM stop;
PREPARE where_before_returning AS DELETE FROM stop WHERE at <= $1 RETURNING id, day <= $1;
EXECUTE where_before_returning ('2024-01-31 18:30');

-- Within one row or one SET list, neither use is the first.
PREPARE one_row AS INSERT INTO stop (id, day, at) VALUES (3, $1, $1);
PREPARE one_list AS UPDATE stop SET day = $1, at = $1;
PREPARE id_and_code AS INSERT INTO stop (id, code) VALUES ($1, $1);
