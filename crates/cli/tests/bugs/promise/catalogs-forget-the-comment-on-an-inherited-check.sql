-- A partition cannot have a comment on a check that its table has too. ATTACH drops one, and COMMENT gives 42704.
CREATE TABLE p (id int CONSTRAINT positive CHECK (id > 0)) PARTITION BY RANGE (id);
CREATE TABLE staged (LIKE p INCLUDING ALL);
COMMENT ON CONSTRAINT positive ON staged IS 'kept';
ALTER TABLE p ATTACH PARTITION staged FOR VALUES FROM (1) TO (10);
SELECT description FROM pg_description WHERE objoid IN (SELECT oid FROM pg_constraint WHERE conrelid = 'staged'::regclass);
COMMENT ON CONSTRAINT positive ON staged IS 'changed';
