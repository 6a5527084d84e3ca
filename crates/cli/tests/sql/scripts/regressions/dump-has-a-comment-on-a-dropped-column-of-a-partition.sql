-- A comment on a partition's column outlived the column, so pg_dump wrote one on "........pg.dropped.2........", and the restore failed.
-- Cause: crates/model/src/catalog/comments.rs forgot only the comments of the relation that was altered.
CREATE TABLE p (id int, x int, y int) PARTITION BY RANGE (id);
CREATE TABLE middle PARTITION OF p FOR VALUES FROM (0) TO (50) PARTITION BY RANGE (id);
CREATE TABLE leaf PARTITION OF middle FOR VALUES FROM (0) TO (10);
COMMENT ON COLUMN middle.x IS 'gone';
COMMENT ON COLUMN leaf.x IS 'gone too';
COMMENT ON COLUMN leaf.y IS 'kept';
BEGIN;
ALTER TABLE p DROP COLUMN x;
ROLLBACK;
SELECT col_description('leaf'::regclass, 2);
ALTER TABLE p DROP COLUMN x;
ALTER TABLE p ADD COLUMN x int;
SELECT objsubid, description FROM pg_description WHERE objoid IN ('middle'::regclass, 'leaf'::regclass) ORDER BY 1, 2;
SELECT col_description('leaf'::regclass, 2), col_description('leaf'::regclass, 4);
ALTER TABLE middle DETACH PARTITION leaf;
SELECT objsubid, description FROM pg_description WHERE objoid IN ('middle'::regclass, 'leaf'::regclass) ORDER BY 1, 2;
-- Nor does it come back on the column that gets its number.
CREATE TABLE q (y int, x int, id int) PARTITION BY RANGE (id);
ALTER TABLE q ATTACH PARTITION p FOR VALUES FROM (0) TO (100);
SELECT description FROM pg_description WHERE objoid = 'middle'::regclass;
