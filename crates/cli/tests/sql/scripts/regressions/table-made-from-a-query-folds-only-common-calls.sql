-- CREATE TABLE AS gives no modifier to a CASE whose constant condition calls a rarer immutable function, so later rows are not rounded.
-- Cause: crates/sql/src/modifiers.rs knows only the common functions that PostgreSQL takes for immutable.
CREATE TABLE fare (price numeric(10, 2));
CREATE TABLE copied AS SELECT CASE WHEN sqrt(4) = 2 THEN price ELSE 0 END AS a, CASE WHEN 'a' || 1 = 'a1' THEN price ELSE 0 END AS b FROM fare;
INSERT INTO copied VALUES (1.239, 1.239);
SELECT * FROM copied;
