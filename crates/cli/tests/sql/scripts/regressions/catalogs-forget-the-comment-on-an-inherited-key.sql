-- A partition could not have a comment on a key that its table has too. ATTACH dropped one, and COMMENT gave 42704.
CREATE TABLE p (id int PRIMARY KEY, code text, UNIQUE (code, id)) PARTITION BY RANGE (id);
CREATE TABLE staged (code text, id int PRIMARY KEY);
CREATE TABLE born PARTITION OF p FOR VALUES FROM (10) TO (20);
CREATE VIEW shown AS SELECT relname::text, conname::text, contype::text, description, obj_description(k.oid, 'pg_constraint'), pg_get_constraintdef(k.oid)
FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid JOIN pg_description ON objoid = k.oid
WHERE conrelid IN ('p'::regclass, 'staged'::regclass, 'born'::regclass);
COMMENT ON CONSTRAINT staged_pkey ON staged IS 'kept';
ALTER TABLE p ATTACH PARTITION staged FOR VALUES FROM (1) TO (10);
SELECT * FROM shown;
COMMENT ON CONSTRAINT staged_pkey ON staged IS 'changed';
COMMENT ON CONSTRAINT p_pkey ON p IS 'of the table';
COMMENT ON CONSTRAINT born_pkey ON born IS 'for a while';
COMMENT ON CONSTRAINT born_code_id_key ON born IS 'until its key goes';
COMMENT ON CONSTRAINT p_pkey ON born IS 'not its name';
SELECT * FROM shown;
COMMENT ON CONSTRAINT born_pkey ON born IS NULL;
ALTER TABLE p DROP CONSTRAINT p_code_id_key;
SELECT * FROM shown;
ALTER TABLE p DETACH PARTITION staged;
SELECT relname, contype, description FROM shown;
