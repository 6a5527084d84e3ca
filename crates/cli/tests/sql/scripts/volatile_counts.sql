-- A volatile LIMIT or OFFSET is computed once for each run of its query.
CREATE TABLE auditor AS SELECT generate_series(1, 100) AS id;
CREATE TABLE invoice AS SELECT generate_series(201, 220) AS id, 0 AS barred, 90 AS choices;
SELECT count(a), count(DISTINCT a) > 1 FROM (SELECT (SELECT id FROM auditor WHERE id <> barred ORDER BY id OFFSET floor(random() * 90) LIMIT 1) AS a FROM invoice) q;
SELECT count(*), count(DISTINCT a.id) > 1 FROM invoice, LATERAL (SELECT id FROM auditor WHERE id <> invoice.id ORDER BY id OFFSET floor(random() * 90) LIMIT 1) a;
SELECT count(*), count(DISTINCT a.n) > 1 FROM invoice, LATERAL (SELECT id + barred AS n FROM auditor ORDER BY id OFFSET floor(random() * 90) LIMIT 1) a;
SELECT count(*), count(DISTINCT a.id) > 1 FROM invoice, LATERAL (SELECT id FROM auditor ORDER BY id OFFSET floor(random() * choices) LIMIT 1) a;
SELECT bool_and(n = last), count(DISTINCT n) > 1 FROM (SELECT count(*) AS n, max(a.id) AS last FROM invoice, LATERAL (SELECT id FROM auditor WHERE id <> invoice.id ORDER BY id LIMIT 1 + floor(random() * 90)) a GROUP BY invoice.id) q;
SELECT count(*), max(id) - min(id) FROM (SELECT id FROM auditor ORDER BY id OFFSET floor(random() * (SELECT count(*) - 10 FROM auditor)) LIMIT 5) q;
SELECT count(DISTINCT a) FROM (SELECT (SELECT id FROM auditor ORDER BY id OFFSET floor(random() * 90) LIMIT 1) AS a FROM invoice) q;
-- These would be drawn once for all outer rows.
-- expect: 0A000
SELECT (SELECT id + barred FROM (SELECT id FROM auditor ORDER BY id OFFSET floor(random() * 90) LIMIT 1) a) FROM invoice;
-- expect: 0A000
SELECT * FROM invoice, LATERAL (SELECT id + barred FROM (SELECT id FROM auditor ORDER BY id OFFSET floor(random() * 90) LIMIT 1) a) b;
-- expect: 0A000
SELECT (SELECT max(n) FROM (SELECT count(*) OVER (ROWS floor(random() * 90)::int PRECEDING) AS n FROM auditor WHERE id > barred) a) FROM invoice;
-- And these are meant to be.
SELECT count(DISTINCT a) FROM (SELECT (SELECT barred + (SELECT id FROM auditor ORDER BY id OFFSET floor(random() * 90) LIMIT 1)) AS a FROM invoice) q;
SELECT count(DISTINCT (SELECT a.id + barred)) FROM (SELECT id FROM auditor ORDER BY id OFFSET floor(random() * 90) LIMIT 1) a, invoice;
CREATE FUNCTION draw_except(barred int) RETURNS int LANGUAGE sql AS 'SELECT id FROM auditor WHERE id <> barred ORDER BY id OFFSET floor(random() * 90) LIMIT 1';
SELECT count(a), count(DISTINCT a) > 1 FROM (SELECT draw_except(barred) AS a FROM invoice) q;
SELECT count(a), count(DISTINCT a) > 1 FROM (SELECT draw_except(barred + 1) AS a FROM invoice) q;
DROP FUNCTION draw_except;
DROP TABLE auditor, invoice;
