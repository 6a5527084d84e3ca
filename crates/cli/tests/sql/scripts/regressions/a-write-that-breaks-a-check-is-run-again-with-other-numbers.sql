-- After any error for a row, a write that read an endless recursion was tried again row by row, and drew other numbers.
CREATE SEQUENCE numbers;
CREATE TABLE stored (number bigint CHECK (number > 3), n int);
INSERT INTO stored WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT nextval('numbers'), n FROM (SELECT n FROM r LIMIT 3) q;
SELECT count(*) FROM stored;
