-- A partition cannot have a comment on a key that its table has too. ATTACH drops one, and COMMENT gives 42704.
-- Cause: the key is the table's alone, and crates/model/src/catalog/named_partitions.rs has no place for a copy.
CREATE TABLE p (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE staged (id int PRIMARY KEY);
COMMENT ON CONSTRAINT staged_pkey ON staged IS 'kept';
ALTER TABLE p ATTACH PARTITION staged FOR VALUES FROM (1) TO (10);
SELECT description FROM pg_description WHERE objoid IN (SELECT oid FROM pg_constraint WHERE conrelid = 'staged'::regclass);
COMMENT ON CONSTRAINT staged_pkey ON staged IS 'changed';
