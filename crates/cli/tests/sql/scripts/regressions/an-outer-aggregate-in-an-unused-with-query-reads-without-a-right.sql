-- A role learned a value of a table that it may not read, through an aggregate of an outer query in an unused WITH query.
-- Cause: the denial was forgotten with the WITH query, but the outer query computes that aggregate.
CREATE TABLE wage (amount int);
INSERT INTO wage VALUES (77);
CREATE SEQUENCE note;
CREATE ROLE clerk;
GRANT ALL ON note TO clerk;
SET ROLE clerk;
-- PostgreSQL drops the aggregate. To refuse the statement does as well.
DO $$ BEGIN
    PERFORM (WITH unused AS (SELECT max(setval('note', i + (TABLE wage)))) SELECT 1) FROM generate_series(0, 0) i;
EXCEPTION WHEN insufficient_privilege THEN END $$;
SELECT last_value FROM note;
DO $$ BEGIN
    PERFORM (WITH hidden AS (TABLE wage), unused AS (SELECT max(setval('note', i + (TABLE hidden)))) SELECT 1)
        FROM generate_series(1, 1) i;
EXCEPTION WHEN insufficient_privilege THEN END $$;
SELECT last_value FROM note;
