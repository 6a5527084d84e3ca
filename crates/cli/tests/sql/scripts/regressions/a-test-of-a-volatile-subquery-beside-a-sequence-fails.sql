-- A statement that selects a volatile subquery to the right of a `nextval`, and tests it in an outer WHERE, failed with XX000.
CREATE SEQUENCE s;
CREATE SEQUENCE other;
SELECT nextval('s');
SELECT * FROM (SELECT nextval('other') AS n, (SELECT currval('s')) AS c) q WHERE c > 0;
-- expect: 0A000
SELECT * FROM (SELECT nextval('s') AS n, (SELECT currval('s')) AS c) q WHERE c > 1;
SELECT * FROM (SELECT nextval('s') AS n, (SELECT random() < 2) AS b) q WHERE b;
