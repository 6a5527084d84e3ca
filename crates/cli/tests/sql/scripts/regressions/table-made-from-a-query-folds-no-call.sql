-- CREATE TABLE AS gives no modifier to a CASE whose constant condition calls a function, so later rows are not rounded.
-- Cause: crates/sql/src/modifiers.rs cannot tell which calls PostgreSQL takes for immutable, and so folds none.
CREATE TABLE fare (price numeric(10, 2));
CREATE TABLE copied AS SELECT CASE WHEN lower('A') = 'a' THEN price ELSE 0 END AS price FROM fare;
INSERT INTO copied VALUES (1.239);
SELECT price FROM copied;
