-- Scans that skip rows by another table's dates or bounds. The rows are in time order, so whole blocks go too.
CREATE TABLE reading (id int, at timestamp, level numeric(8,2), flow float8) DISTRIBUTED BY (id);
CREATE TABLE period (no int, first date, last date, step int) DISTRIBUTED BY (no);
INSERT INTO reading SELECT i, TIMESTAMP '1969-12-01' + i * INTERVAL '30 seconds', nullif(i % 977, 5) * 0.25, i % 100 FROM generate_series(1, 200000) g(i);
INSERT INTO reading VALUES (0, 'infinity', 1, 'NaN'), (-1, '-infinity', 2, '-Infinity'), (-2, NULL, 3, NULL);
INSERT INTO period VALUES (1, '1969-12-31', '1970-01-02', 1), (2, '1970-01-20', '1970-01-20', 0), (3, 'infinity', NULL, 2), (4, NULL, '-infinity', 3);
INSERT INTO period SELECT i, DATE '1990-01-01' + i, DATE '1990-01-02' + i, 1 FROM generate_series(5, 300) g(i);

SELECT no, count(*), sum(id) FROM reading JOIN period ON at::date = first WHERE no < 5 GROUP BY 1;
SELECT no, count(id) FROM period LEFT JOIN (SELECT id, at::date AS day FROM reading) r ON day = last WHERE no < 5 GROUP BY 1;
SELECT no, count(*) FROM reading JOIN period ON at::date = first AND id % 2 = step WHERE no < 3 GROUP BY 1;
SELECT no, count(*), sum(id) FROM reading JOIN period ON at::date BETWEEN first AND last WHERE no < 5 GROUP BY 1;
SELECT no, count(id) FROM period LEFT JOIN reading ON at >= first AND at < last + 1 WHERE no < 3 GROUP BY 1;
SELECT count(*), count(no) FROM reading LEFT JOIN period ON at >= first AND at < last + 1 AND no = 1;
SELECT count(*), min(id) FROM reading WHERE at >= (SELECT max(at) FROM reading WHERE id > 0) - INTERVAL '1 day';
SELECT count(*) FROM reading WHERE level <= (SELECT min(level) FROM reading) OR id IS NULL;
SELECT count(*) FROM reading WHERE level > (SELECT avg(level) FROM reading) AND flow > (SELECT max(step)::float8 * 33 FROM period);
SELECT count(*) FROM reading WHERE id < (SELECT max(no) FROM period WHERE no < 0);
SELECT count(*) FROM reading WHERE NOT EXISTS (SELECT FROM period WHERE no = 2 AND id > no * 1000);
-- The bound cannot be worked out for a period that no reading has the key of.
SELECT count(*) FROM reading JOIN period ON id % 2 + 1 = no * no AND id > 1000 / step WHERE no < 3;
