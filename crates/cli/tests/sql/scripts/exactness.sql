-- Sums and products of numerics are exact.
CREATE TABLE amounts (id int, n numeric);
INSERT INTO amounts VALUES (1, 0.12345678901234567890123), (2, 12345678901234567890.1), (3, 0.5);
SELECT n * 3, n + 1, n - 0.001 FROM amounts;
SELECT n * n FROM amounts WHERE id = 1;
SELECT n + 12345678901234567890 FROM amounts WHERE id = 1;
SELECT sum(n) FROM amounts;
SELECT sum(n) OVER () FROM amounts;
SELECT sum(n) FROM (VALUES (99999999999999999999999999999999999999), (-0.25)) v(n);

CREATE TABLE ratios AS SELECT n AS id, n / 7.0 AS ratio FROM generate_series(1, 50) n;
SELECT (1.0 / 3) * (1.0 / 3), round(sum(ratio * ratio * ratio), 12), round(sum(-ratio * ratio) + 1e15, 12) FROM ratios;
SELECT round(variance(ratio), 12), round(stddev(ratio), 12) FROM ratios;
SELECT variance(n) FROM (VALUES (0.000000000001), (0.0000000000035)) v(n);

-- Answers that PostgreSQL does not give.
SELECT '2025-01-02T03:04:05'::time;
SELECT extract(minute FROM 'infinity'::date);
SELECT to_char(123456789012345.6789, 'FMRN');
SELECT to_char(9223372036854775807, '999V99');
SELECT to_number('1234', '99V99'), to_char(12, '99V99');
SELECT 'Thu Jan 2 03:04:05 2025'::time;
SELECT 'É' ~* 'é', 'Aéé' ~* '^aé+$', regexp_replace('ÉéE', 'é|e', '-', 'gi'), 'É' ~ '[éÉ]';
