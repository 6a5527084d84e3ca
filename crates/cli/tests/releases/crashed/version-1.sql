-- What scripts/make_crashed_folder.py stores, a statement to a line. It records the answer to each SELECT.
CREATE TABLE posted (batch int, n int) DISTRIBUTED BY (n);
-- Below version 3 these costs are rounded to 38 digits.
CREATE VIEW costed AS SELECT i, (1 + i / 100.0) / 7.3 * (1 - i % 23 / 300.0) * 8.7 AS cost FROM generate_series(1, 1000) i;
CREATE TABLE billed AS SELECT * FROM costed;
CREATE VIEW third AS SELECT 0.33333333333333333333 AS third;
SELECT count(*), md5(string_agg(cost::text, ',' ORDER BY i)) FROM billed;
