-- INTERSECT and EXCEPT as joins, DISTINCT aggregates in one stage, and sums of a value plus a constant.
CREATE TABLE books (id int NOT NULL, code text, amount numeric, small smallint, big bigint, ratio float8) DISTRIBUTED BY (id);
INSERT INTO books VALUES (1, 'a', 1.0, 1, 1, 'NaN'), (2, NULL, NULL, NULL, NULL, NULL), (2, NULL, NULL, NULL, NULL, NULL),
    (3, 'c', 3.5, 32767, 9223372036854775807, 0), (4, 'a', 4, -32768, -9223372036854775808, 4);
CREATE TABLE bank (id bigint, code varchar(5), amount numeric(8,2), ratio float8) DISTRIBUTED RANDOMLY;
INSERT INTO bank VALUES (1, 'a', 1, 'NaN'), (2, NULL, NULL, NULL), (NULL, 'c', 3.5, '-0'), (NULL, 'c', 3.5, 5), (9, 'z', 9, 9);

-- NULLs match each other, and duplicates go.
SELECT id, code FROM books INTERSECT SELECT id, code FROM bank ORDER BY 1, 2;
SELECT id, code FROM books EXCEPT SELECT id, code FROM bank ORDER BY 1, 2;
SELECT id, code FROM bank EXCEPT SELECT id, code FROM books ORDER BY 1, 2;
SELECT ratio FROM books EXCEPT SELECT ratio FROM bank ORDER BY 1;
SELECT count(*) FROM (SELECT amount FROM books INTERSECT SELECT amount FROM bank) both_sides;
SELECT code FROM books EXCEPT SELECT code FROM bank WHERE id > 5 INTERSECT SELECT code FROM bank ORDER BY 1;
SELECT code FROM books EXCEPT SELECT code FROM bank WHERE id > 100 ORDER BY 1;
-- An outer join or a grouping set makes NULLs of a column that is declared to have none.
SELECT books.id FROM bank LEFT JOIN books ON books.id = bank.id INTERSECT SELECT id FROM bank ORDER BY 1;
SELECT id FROM bank EXCEPT SELECT books.id FROM books FULL JOIN bank ON books.id = bank.id ORDER BY 1;
SELECT id FROM books GROUP BY ROLLUP (id) INTERSECT SELECT id FROM bank ORDER BY 1;
SELECT id, (SELECT count(*) FROM (SELECT code FROM books EXCEPT SELECT code FROM bank WHERE bank.id = outside.id) rest)
FROM bank outside ORDER BY 1, 2;

-- The sums fail exactly when some row's addition does.
SELECT id, sum(small + 1), sum(small + 2), sum(small - 3) FROM books GROUP BY id ORDER BY id;
SELECT sum(big + 1), sum(big + 2), sum(big + 3) FROM books WHERE id <> 3;
SELECT sum(big + 1), sum(big + 2), sum(big + 3) FROM books;
SELECT sum(big - 1), sum(big - 2), sum(big - 3) FROM books WHERE id <> 4;
SELECT sum(big - 1), sum(big - 2), sum(big - 3) FROM books;
SELECT sum(small + 1::smallint), sum(small + 0::smallint), sum(small - 0::smallint) FROM books;
SELECT sum(id + 1), sum(id + 2), sum(id + 3) FROM books WHERE id > 100;
SELECT sum(id + 1) FILTER (WHERE id > 2), sum(id + 2) FILTER (WHERE id > 2), sum(id + 3) FILTER (WHERE id > 2) FROM books;

CREATE TABLE lines AS
SELECT n, CASE WHEN n % 1000 > 0 THEN n * 7919::bigint % 20011 END AS account, nullif(n % 13, 0) AS kind, 'p' || n % 7001 AS party
FROM generate_series(1, 100000) n;
SELECT count(*), sum(kinds * parties), sum(total), sum(rows) FROM (
    SELECT count(DISTINCT kind) AS kinds, count(DISTINCT party) FILTER (WHERE n % 3 > 0) AS parties, sum(DISTINCT kind) AS total,
        count(*) AS rows
    FROM lines GROUP BY account) accounts;
-- Groupings that are expanded only during placement, inside a recursion and over a shared input.
WITH RECURSIVE walk (id, seen) AS (
    SELECT 1, 0::bigint
    UNION ALL
    SELECT id + 1, (SELECT count(DISTINCT code) + count(DISTINCT ratio) FROM bank WHERE bank.id >= walk.id) FROM walk WHERE id < 4)
SELECT * FROM walk ORDER BY id;
SELECT code, count(DISTINCT id), count(DISTINCT other)
FROM (WITH shared AS MATERIALIZED (SELECT id, code FROM books) SELECT a.*, b.id AS other FROM shared a JOIN shared b USING (code)) pairs
GROUP BY code ORDER BY code;
