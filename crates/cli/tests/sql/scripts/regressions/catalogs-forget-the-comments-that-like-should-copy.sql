-- LIKE ... INCLUDING COMMENTS, or ALL, copied no comment, and said nothing.
-- Cause: crates/sql/src/syntax/lower/definition.rs did not read that option.
CREATE TABLE t (gone int, id int, x int CONSTRAINT positive CHECK (x > 0));
ALTER TABLE t DROP COLUMN gone;
COMMENT ON TABLE t IS 'not copied';
COMMENT ON COLUMN t.x IS 'of x';
COMMENT ON CONSTRAINT positive ON t IS 'of the check';
CREATE TABLE a (first int, LIKE t INCLUDING COMMENTS);
CREATE TABLE b (LIKE t INCLUDING ALL) PARTITION BY RANGE (id);
CREATE TABLE c (LIKE t INCLUDING ALL EXCLUDING COMMENTS);
CREATE TABLE b1 PARTITION OF b FOR VALUES FROM (0) TO (10);
COMMENT ON COLUMN b1.id IS 'of a partition';
CREATE TABLE d (LIKE b1 INCLUDING COMMENTS);
SELECT relname, attname, col_description(attrelid, attnum) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
WHERE relname IN ('a', 'b', 'c', 'd') AND attnum > 0 AND NOT attisdropped ORDER BY 1, 2;
SELECT relname, obj_description(k.oid, 'pg_constraint'), obj_description(c.oid, 'pg_class') FROM pg_class c JOIN pg_constraint k ON conrelid = c.oid
WHERE relname IN ('a', 'b', 'c', 'd') ORDER BY 1;
CREATE TEMPORARY TABLE t (LIKE t INCLUDING COMMENTS);
SELECT col_description('t'::regclass, 2);
