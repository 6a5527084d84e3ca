-- The plan draws its values and then sleeps for so long that the row-by-row interpreter takes over. Its rows get those values.
CREATE SEQUENCE calls;
CREATE TABLE seed AS SELECT generate_series(1, 2) AS k;
SELECT drawn, pg_sleep(drawn / drawn) FROM (
    SELECT nextval('calls') AS drawn
    FROM seed, LATERAL (WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT n + 1 FROM r) SELECT n FROM r LIMIT 1) first
    OFFSET 0
) numbered;
SELECT nextval('calls');
