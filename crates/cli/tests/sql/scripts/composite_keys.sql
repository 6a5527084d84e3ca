-- Joins on two columns, of which the smaller side has every value of each but few of their pairs.
CREATE TABLE account (branch int, no bigint, code text, kind int) DISTRIBUTED BY (branch, no);
CREATE TABLE entry (id int, branch smallint, no int, code text, amount int) DISTRIBUTED BY (id);
INSERT INTO account SELECT nullif(i % 200, 9), i / 200, 'n' || i / 200, i % 11 FROM generate_series(0, 39999) g(i);
INSERT INTO entry SELECT i, i * 7 % 200, nullif(i / 13 % 200, 4), 'n' || i / 17 % 200, i % 1000 FROM generate_series(1, 200000) g(i);

SELECT count(*), sum(id) FROM entry JOIN account a USING (branch, no) WHERE kind = 3;
SELECT count(*), sum(id) FROM account a LEFT JOIN entry USING (branch, code) WHERE kind = 3;
SELECT count(*), sum(total) FROM account JOIN (SELECT branch, no, sum(amount) AS total FROM entry GROUP BY 1, 2) t USING (branch, no) WHERE kind = 4;
SELECT count(*), sum(top) FROM account JOIN (SELECT branch, no, max(id) OVER (PARTITION BY branch) AS top FROM entry) t USING (branch, no) WHERE kind = 4;
SELECT count(*) FROM account a WHERE kind = 5 AND NOT EXISTS (SELECT FROM entry e WHERE e.branch = a.branch AND e.branch = a.no);
-- Many groups, each of several rows, are completed before the join.
CREATE TABLE holder (id int, name text) DISTRIBUTED BY (id);
CREATE TABLE payment (id int, holder int, amount int) DISTRIBUTED BY (id);
INSERT INTO holder SELECT i % 30000, repeat('holder ', 9) || i % 30000 FROM generate_series(1, 30010) g(i);
INSERT INTO payment SELECT i, nullif(i::bigint * 7919 % 30011, 8), nullif(i % 100, 0) FROM generate_series(1, 300000) g(i);
SELECT h.id, name, count(*), count(amount), sum(amount) FROM payment p LEFT JOIN holder h ON h.id = p.holder GROUP BY 1, 2 ORDER BY 5 DESC, 1 LIMIT 30;
