-- The fuzzer found this. Joining `big` to itself makes ten billion pairs, which a count of the first few must not sort.
CREATE TABLE big (id int, k int);
INSERT INTO big SELECT n, 1 FROM generate_series(1, 100000) n;
ANALYZE big;
CREATE VIEW ranked AS SELECT a.id, rank() OVER (ORDER BY a.id, b.id) AS place FROM big a JOIN big b USING (k);

SELECT count(*) FROM (SELECT * FROM ranked LIMIT 2) first_rows;
-- PostgreSQL keeps this window. So the query goes to Ledgerline alone, and divides by zero if its count is right.
-- expect: 22012
SELECT 1 / (count(*) - 3) FROM (SELECT * FROM (SELECT 0, 0 UNION ALL TABLE ranked) q LIMIT 3 OFFSET 1) first_rows;

-- Here the count does show which rows a limit keeps.
CREATE VIEW sorted AS SELECT id FROM big ORDER BY id DESC;
SELECT count(*) FROM (SELECT * FROM (SELECT * FROM sorted WHERE id % 2 = 0 LIMIT 9) q WHERE id > 99990 LIMIT 7) first_rows;
SELECT count(*) FILTER (WHERE id > 99990) FROM (SELECT * FROM sorted WHERE id % 2 = 0 LIMIT 9) first_rows;
SELECT count(nullif(id, 99998)) FROM (SELECT * FROM sorted WHERE id % 2 = 0 LIMIT 9) first_rows;
