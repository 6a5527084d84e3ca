-- ATTACH, and ALTER COLUMN TYPE, gave 23514 for rows that break a check which the table has only as NOT VALID.
-- Cause: crates/sql/src/define/partitions/rows.rs took every inherited check for a valid one, and a partition's valid copy stayed so.
CREATE TABLE p (id int, x int) PARTITION BY RANGE (id);
CREATE TABLE old PARTITION OF p FOR VALUES FROM (0) TO (10);
INSERT INTO p VALUES (1, -1);
ALTER TABLE p ADD CONSTRAINT positive CHECK (x > 0) NOT VALID;
ALTER TABLE p DETACH PARTITION old;
ALTER TABLE p ATTACH PARTITION old FOR VALUES FROM (0) TO (10);
CREATE TABLE turned (x int, id int);
INSERT INTO turned VALUES (-1, 11);
ALTER TABLE turned ADD CONSTRAINT positive CHECK (x > 0) NOT VALID;
ALTER TABLE p ATTACH PARTITION turned FOR VALUES FROM (10) TO (20);
TABLE p;
INSERT INTO turned VALUES (-2, 12);
ALTER TABLE p VALIDATE CONSTRAINT positive;
CREATE TABLE sound (id int, x int CONSTRAINT positive CHECK (x > 0));
COMMENT ON CONSTRAINT positive ON sound IS 'kept';
INSERT INTO sound VALUES (21, 1);
ALTER TABLE p ATTACH PARTITION sound FOR VALUES FROM (20) TO (30);
CREATE TABLE declared PARTITION OF p (CONSTRAINT positive CHECK (x > 0)) FOR VALUES FROM (30) TO (40);
INSERT INTO declared VALUES (31, 1);
ALTER TABLE p ALTER x TYPE bigint USING x - 1, VALIDATE CONSTRAINT positive;
ALTER TABLE p ALTER x TYPE bigint USING x - 1;
TABLE p;
SELECT conrelid::regclass::text, convalidated FROM pg_constraint WHERE conrelid IN ('sound'::regclass, 'declared'::regclass);
ALTER TABLE p ALTER x TYPE int USING 5, VALIDATE CONSTRAINT positive;
SELECT conrelid::regclass::text, convalidated FROM pg_constraint WHERE conrelid IN ('sound'::regclass, 'declared'::regclass);
ALTER TABLE p ALTER x TYPE int USING 0;
-- A check that is valid, if only for a branch, still keeps such rows out. PostgreSQL's error has another code.
CREATE TABLE q (id int, x int) PARTITION BY RANGE (id);
ALTER TABLE q ADD CONSTRAINT positive CHECK (x > 0) NOT VALID;
CREATE TABLE branch PARTITION OF q (CONSTRAINT positive CHECK (x > 0)) FOR VALUES FROM (40) TO (50) PARTITION BY RANGE (id);
CREATE TABLE unsound AS SELECT 41 AS id, -1 AS x;
ALTER TABLE unsound ADD CONSTRAINT positive CHECK (x > 0) NOT VALID;
DO $$ BEGIN ALTER TABLE branch ATTACH PARTITION unsound DEFAULT; EXCEPTION WHEN OTHERS THEN END $$;
TABLE q;
