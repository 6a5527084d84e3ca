-- CREATE TABLE AS gives no modifier to a CASE or COALESCE whose other branch is dead, so later rows are not rounded. It also forgets `timestamp(6)`.
-- Likely cause: crates/sql/src/modifiers.rs looks at the query before constants are folded, and a precision of 6 is stored as none.
CREATE TABLE t (n numeric(10, 2), at timestamp(6));
CREATE TABLE made AS SELECT CASE WHEN true THEN n ELSE 0 END AS a, coalesce(n, NULL) AS b, at FROM t;
INSERT INTO made (a, b) VALUES (1.239, 1.239);
SELECT a, b FROM made;
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'made'::regclass AND attname = 'at';
