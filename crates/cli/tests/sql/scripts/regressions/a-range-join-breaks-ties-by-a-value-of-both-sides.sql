-- A second limit breaks a range's ties only if each of its ends reads one side.
CREATE TABLE lane (id int, miles int, code text) DISTRIBUTED BY (id);
INSERT INTO lane SELECT n, n * 7 % 10, nullif(chr(97 + n % 3), 'c') FROM generate_series(1, 30) n;
SELECT count(*) FROM lane a JOIN lane b ON a.id <= b.miles AND (a.code || b.code) LIKE 'ab%' OR b.code IS NULL;
SELECT count(*) FROM lane a JOIN lane b ON a.id <= b.miles AND starts_with(a.code, left(b.code, a.id)) OR a.code IS NULL;
