-- PostgreSQL computes the left side of BETWEEN twice, and that of IN once for each item that has a column. Here a subquery left of BETWEEN,
-- and `nextval` left of such an IN, draw once, so the answers differ.
-- Likely cause: both comparisons of BETWEEN share one bound subquery, and IN is bound as one list.
CREATE TABLE t AS SELECT 2 AS k;
CREATE SEQUENCE first;
CREATE SEQUENCE second;
SELECT (SELECT nextval('first')) BETWEEN 1 AND 1;
SELECT nextval('second') IN (5, k) FROM t;
