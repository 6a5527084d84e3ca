-- A sample of bench/compatibility/expressions.txt, to keep what agrees with PostgreSQL agreeing. Errors are statements of their own.
SET TimeZone = 'America/New_York';
SELECT CAST(32767 AS smallint) - CAST(0 AS smallint),
       CAST(1 AS integer) / CAST(-7 AS smallint),
       CAST(-1 AS integer) - CAST(9223372036854775807 AS bigint),
       CAST(12 AS integer) / CAST(9223372036854775807 AS bigint),
       CAST(3 AS bigint) - CAST(32767 AS smallint),
       CAST(1000003 AS bigint) * CAST(-7 AS smallint);
SELECT CAST(9223372036854775807 AS bigint) * CAST(-7 AS smallint);
SELECT CAST(1000003 AS bigint) + CAST(-1 AS integer),
       12345678901234.56 + CAST(12 AS integer),
       0.333333 + CAST(-7 AS smallint),
       -0.001 + CAST(0 AS smallint),
       CAST(0 AS smallint) + CAST(-1 AS integer),
       0.0 + CAST(2147483647 AS integer);
SELECT CAST(32767 AS smallint) + CAST(2147483647 AS integer);
SELECT CAST(-2147483648 AS integer) - 2.5,
       12345678901234.56 - 1.5,
       1234.5678 - CAST(123456789012345.6789 AS numeric(30,10)),
       1.5 - CAST(3 AS bigint),
       CAST(9223372036854775807 AS bigint) - CAST(12 AS integer),
       -0.001 - 0.05;
SELECT CAST(32767 AS smallint) - CAST(-2147483648 AS integer);
SELECT -2.5 * CAST(3 AS bigint),
       12345678901234.56 * CAST(0 AS smallint),
       0.333333 * CAST(123456789012345.6789 AS numeric(30,10)),
       CAST(2147483647 AS integer) * CAST(0 AS smallint),
       CAST(123456789012345.6789 AS numeric(30,10)) * 0.333333,
       CAST(123456789012345.6789 AS numeric(30,10)) * 100.00;
SELECT CAST(2147483647 AS integer) * CAST(-7 AS smallint);
SELECT 1.5 / CAST(19.99 AS numeric(9,2)),
       -0.001 / CAST(-7 AS smallint),
       CAST(123456789012345.6789 AS numeric(30,10)) / 1.5,
       CAST(-2147483648 AS integer) / CAST(19.99 AS numeric(9,2)),
       99999.99 / CAST(-7 AS numeric(9,2)),
       CAST(1000003 AS bigint) / CAST(7.25 AS numeric(30,10));
SELECT CAST(7.25 AS numeric(30,10)) / 0.0;
SELECT CAST(0 AS smallint) % 100.00,
       CAST(32767 AS smallint) % CAST(9223372036854775807 AS bigint),
       99999.99 % 2.5,
       0.0 % 1234.5678,
       0.05 % CAST(-7 AS smallint),
       -2.5 % CAST(123456789012345.6789 AS numeric(30,10));
SELECT 0.333333 % 0.0;
SELECT 0.333333 - CAST(1.1 AS real),
       CAST('Infinity' AS double precision) + CAST(-0.5 AS double precision),
       0.05 + CAST(1e-5 AS double precision),
       0.05 * CAST(1e-5 AS double precision),
       CAST(123456.789 AS double precision) * CAST(2.5 AS double precision),
       100.00 * CAST(2.5 AS double precision);
SELECT 1234.5678 / CAST(0 AS double precision);
SELECT 0.05 / '2.125',
       -0.001 + '2.125',
       CAST(19.99 AS numeric(9,2)) + '2.125',
       -2.5 / '2.125',
       100.00 - '2.125',
       CAST(123456789012345.6789 AS numeric(30,10)) / '2.125';
SELECT (1.05 / 3.0) + (2.5 / 7),
       (1.05 / 3.0) - (CAST(123456789012345.6789 AS numeric(30,10)) / 7),
       (-3 / 3.0) - (12345678901234.56 / 7),
       (2 / 3.0) / (0.05 / 7),
       (144 / 3.0) - (99999.99 / 7),
       (0.001 / 3.0) + (0.05 / 7);
SELECT (0 / 3.0) / (0.0 / 7);
SELECT 99999.99 IS DISTINCT FROM 0.0,
       1.5 > CAST(1 AS double precision),
       CAST(1234567 AS real) IS DISTINCT FROM CAST(9223372036854775807 AS bigint),
       CAST(-7 AS numeric(9,2)) IS DISTINCT FROM 0.05,
       CAST(32767 AS smallint) = CAST(1e-5 AS double precision),
       CAST(-0.5 AS double precision) < CAST(123456.789 AS double precision);
SELECT 2.5 IN (CAST(123456789012345.6789 AS numeric(30,10)), 1234.5678, 3),
       CAST(-7 AS numeric(9,2)) IN (CAST(-1 AS integer), -2.5, 1),
       0.0 IN (CAST(1000003 AS bigint), CAST(123456789012345.6789 AS numeric(30,10)), -1),
       CAST('NaN' AS double precision) IN (CAST(-1 AS integer), CAST(-7 AS smallint), 2),
       CAST(2147483647 AS integer) IN (CAST(12 AS integer), 0.05, -3),
       CAST('NaN' AS double precision) IN (CAST(0 AS smallint), CAST(-7 AS numeric(9,2)), 12);
SELECT 2.5 BETWEEN CAST(-7 AS smallint) AND CAST(-3 AS real),
       CAST(2147483647 AS integer) BETWEEN CAST(123456789012345.6789 AS numeric(30,10)) AND CAST(2147483647 AS integer),
       CAST(-7 AS smallint) BETWEEN CAST(1 AS integer) AND CAST(1.1 AS real),
       -0.001 BETWEEN CAST(-2147483648 AS integer) AND 1.5,
       CAST(32767 AS smallint) BETWEEN CAST(-1 AS integer) AND CAST(-7 AS smallint),
       CAST(1000003 AS bigint) BETWEEN CAST(-7 AS smallint) AND CAST(0.1 AS double precision);
SELECT - 0.05,
       - CAST(0 AS double precision),
       - 0.333333,
       - CAST('Infinity' AS double precision),
       - CAST(12 AS integer),
       - -0.001;
SELECT - CAST(-2147483648 AS integer);
SELECT CAST(-7 AS smallint) << -1,
       CAST(1000003 AS bigint) >> 1,
       CAST(0 AS smallint) << 0,
       CAST(9223372036854775807 AS bigint) << 5,
       CAST(1000003 AS bigint) << 0,
       CAST(32767 AS smallint) << 1;
SELECT sign(CAST(1e15 AS double precision)),
       trunc(CAST(0.1 AS double precision)),
       floor(12345678901234.56),
       sign(CAST('NaN' AS double precision)),
       abs(CAST(1 AS double precision)),
       sign(100.00);
SELECT round(CAST(123456789012345.6789 AS numeric(30,10)), 12),
       round(CAST(1 AS integer), 2),
       round(CAST(-2147483648 AS integer), 5),
       round(CAST(-2147483648 AS integer), -3),
       round(CAST(1000003 AS bigint), 2),
       round(CAST(32767 AS smallint), -3);
SELECT trunc(CAST(123456789012345.6789 AS numeric(30,10)), -3),
       trunc(CAST(7.25 AS numeric(30,10)), 12),
       trunc(CAST(32767 AS smallint), 2),
       trunc(0.05, 12),
       trunc(12345678901234.56, -1),
       trunc(1.5, 5);
SELECT round(CAST(-1 AS integer) / 7.0, 5),
       round(-0.001 / 7.0, 12),
       round(-0.001 / 7.0, 1),
       round(CAST(12 AS integer) / 7.0, 5),
       round(1234.5678 / 7.0, 1),
       round(0.05 / 7.0, 3);
SELECT sqrt(2),
       log(10),
       ln(1.05),
       ln(17.125),
       sqrt(10),
       log(17.125);
SELECT ln(-2.5);
SELECT exp(CAST('NaN' AS double precision)),
       log(CAST(9223372036854775807 AS bigint)),
       ln(CAST(7.25 AS numeric(30,10))),
       ln(CAST(12 AS integer)),
       exp(0.05),
       log(CAST(19.99 AS numeric(9,2)));
SELECT sqrt(CAST(-7 AS smallint));
SELECT 0.001 ^ 2,
       0 ^ 10,
       1.05 ^ 2,
       144 ^ 0.5,
       2 ^ -2.5,
       0 ^ 0;
SELECT 144 ^ 144;
SELECT power(0.333333, -3),
       power(CAST(1 AS double precision), 2),
       power(CAST(1e-5 AS double precision), 2),
       power(CAST('NaN' AS double precision), 5),
       power(CAST(123456789012345.6789 AS numeric(30,10)), 1),
       power(CAST(1e15 AS double precision), 12);
SELECT power(0.0, -1);
SELECT log(0.5, 10),
       log(144, 0.5),
       log(0.5, 0.001),
       log(0.001, 0.001),
       log(2, 10),
       log(0.001, 144);
SELECT log(0, 17.125);
SELECT div(CAST(-2147483648 AS integer), CAST(2147483647 AS integer)),
       lcm(CAST(1000003 AS bigint), CAST(12 AS integer)),
       div(CAST(32767 AS smallint), CAST(9223372036854775807 AS bigint)),
       div(CAST(12 AS integer), CAST(32767 AS smallint)),
       div(CAST(1000003 AS bigint), CAST(-1 AS integer)),
       atan2(CAST(-2147483648 AS integer), CAST(-1 AS integer));
SELECT gcd(CAST(0 AS smallint), CAST(-2147483648 AS integer));
SELECT width_bucket(-3, 17.125, 0, 1),
       width_bucket(1.05, 0, 144, 12),
       width_bucket(0.001, -3, 2, 3),
       width_bucket(17.125, 0.001, 2, 2),
       width_bucket(0.001, 10, 17.125, 3),
       width_bucket(2, -3, 1.05, 5);
SELECT width_bucket(0.5, 17.125, 17.125, 2);
SELECT width_bucket(CAST(1234567 AS real), 1.05, 144, 7),
       width_bucket(CAST(0 AS double precision), 0, -2.5, 7),
       width_bucket(CAST(1e15 AS double precision), 0.5, 17.125, 7),
       width_bucket(CAST(-0.5 AS double precision), 2, 0.5, 7),
       width_bucket(CAST(2.5 AS double precision), 0, -3, 7),
       width_bucket(CAST(1e-5 AS double precision), 0.5, 17.125, 7);
SELECT width_bucket(CAST('NaN' AS double precision), 0.5, -2.5, 7);
-- PostgreSQL 15 overflows on this and gives nonsense, so it is no reference.
-- expect: 0A000
SELECT width_bucket(1e307::float8, -1.7e308, 1.7e308, 4);
SELECT greatest(0.0, CAST(1e15 AS double precision)),
       greatest(CAST(32767 AS smallint), 0.05),
       coalesce(CAST(-7 AS numeric(9,2)), CAST(1e-5 AS double precision)),
       greatest(1234.5678, CAST(2.5 AS double precision)),
       greatest(CAST(-2147483648 AS integer), CAST(1e-5 AS double precision)),
       least(CAST(32767 AS smallint), 0.333333);
SELECT least(CAST(9223372036854775807 AS bigint), 99999.99),
       coalesce(1234.5678, CAST(12 AS integer)),
       greatest(0.05, 12345678901234.56),
       nullif(99999.99, CAST(-2147483648 AS integer)),
       nullif(0.05, CAST(-7 AS numeric(9,2))),
       coalesce(12345678901234.56, CAST(-1 AS integer));
SELECT nullif('a,b,,c', 'naïve café'),
       greatest('b', '  pad  '),
       greatest('naïve café', 'it''s'),
       least(CAST('ab  ' AS varchar(6)), ''),
       nullif(',', '100%_x'),
       least(CAST('ab' AS char(5)), CAST('ab' AS char(5)));
SELECT greatest(CAST('2025-03-08 07:30:00+00' AS timestamptz), CAST('2025-11-02 05:30:00Z' AS timestamptz)),
       nullif(CAST('0001-01-01' AS date), CAST('infinity' AS date)),
       nullif(CAST('-infinity' AS timestamp), CAST('1970-01-01' AS date)),
       coalesce(CAST('1970-01-01' AS date), CAST('2025-03-08 07:30:00+00' AS timestamptz)),
       nullif(CAST('2024-07-04 12:00:00.5-07' AS timestamptz), CAST('9999-12-31' AS date)),
       greatest(CAST('2000-01-01' AS timestamp), CAST('2025-03-09 02:30:00' AS timestamp));
SELECT CASE WHEN 1 > 1 THEN CAST(-7 AS numeric(9,2)) ELSE CAST(-2147483648 AS integer) END,
       CASE WHEN -3 > 1 THEN 100.00 ELSE CAST(19.99 AS numeric(9,2)) END,
       CASE WHEN 2 > 1 THEN 99999.99 ELSE 1234.5678 END,
       CASE WHEN 5 > 1 THEN CAST(3 AS bigint) ELSE CAST(-1 AS integer) END,
       CASE WHEN 3 > 1 THEN 2.5 ELSE CAST(NULL AS integer) END,
       CASE WHEN -1 > 1 THEN 1234.5678 ELSE CAST(1000003 AS bigint) END;
SELECT 12345678901234.56 - coalesce(CAST(7.25 AS numeric(30,10)), 0),
       CAST(123456789012345.6789 AS numeric(30,10)) - coalesce(CAST(NULL AS numeric(9,2)), 0),
       2.5 - coalesce(99999.99, 0),
       0.333333 - coalesce(2.5, 0),
       2.5 - coalesce(-2.5, 0),
       1.5 - coalesce(CAST(7.25 AS numeric(30,10)), 0);
SELECT CAST(CAST(1 AS double precision) AS smallint),
       CAST(99999.99 AS bigint),
       CAST(CAST(7.25 AS numeric(30,10)) AS double precision),
       CAST(-2.5 AS numeric),
       CAST(CAST(-7 AS smallint) AS smallint),
       CAST(CAST(-7 AS numeric(9,2)) AS bigint);
SELECT CAST(CAST(2147483647 AS integer) AS numeric(5,2));
SELECT CAST(CAST('NaN' AS double precision) AS real),
       CAST(CAST(-0.5 AS double precision) AS double precision),
       CAST(CAST('0' AS interval) AS varchar(3)),
       CAST(CAST('13:45:56.789' AS time) AS interval),
       CAST(100.00 AS numeric(5,2)),
       CAST(CAST('2025-01-31' AS date) AS date);
SELECT CAST(CAST('0001-01-01' AS date) AS integer);
SELECT CAST(CAST('1 month' AS interval) AS text),
       CAST(true AS text),
       CAST(CAST(-2147483648 AS integer) AS text),
       CAST(CAST('a\\b\001' AS bytea) AS text),
       CAST(CAST('-1 year 2 mons' AS interval) AS text),
       CAST(CAST('2025-03-08 07:30:00+00' AS timestamptz) AS text);
SELECT CAST('1e308' AS double precision) <> 12345678901234.56,
       CAST('1 month' AS interval) < CAST('90 days' AS interval),
       CAST('2025-11-02 01:30:00' AS timestamp) <= CAST('2024-02-29 13:45:56.789' AS timestamp),
       99999.99 > 0.333333,
       1.5 IS DISTINCT FROM CAST(2147483647 AS integer),
       12345678901234.56 IS DISTINCT FROM CAST(-3 AS real);
SELECT CAST(-3 AS real) IS DISTINCT FROM CAST('\x00ff10' AS bytea);
SELECT 12345678901234.56 - CAST(-1 AS integer),
       CAST('infinity' AS date) - CAST('13:45:56.789' AS time),
       CAST(0 AS smallint) * CAST(-7 AS smallint),
       0.05 * -2.5,
       0.0 - CAST(-3 AS real),
       CAST(1 AS double precision) - CAST(123456789012345.6789 AS numeric(30,10));
SELECT CAST(2.5 AS double precision) * CAST('0044-03-15 BC' AS date);
SELECT CAST('12' AS integer),
       CAST('-inf' AS real),
       CAST('1e-3' AS numeric(25,4)),
       CAST('-0' AS numeric),
       CAST('99999999999999999999' AS real),
       CAST('+5' AS numeric(5,2));
SELECT CAST('1 2' AS double precision);
SELECT CAST(' yes ' AS boolean),
       CAST('TRUE' AS boolean),
       CAST('0' AS boolean),
       CAST('n' AS boolean),
       CAST('t' AS boolean),
       CAST('of' AS boolean);
SELECT CAST('2' AS boolean);
SELECT CAST('2025-01-02T03:04:05' AS date),
       CAST('2025-01-02 3:04 pm' AS date),
       CAST('040506' AS date),
       CAST('8 Jan 1999' AS date),
       CAST('1999.008' AS date),
       CAST('2025-01-02 03:04:05.1234567-08' AS date);
SELECT CAST('2025-01-02 25:00' AS date);
SELECT CAST('2025-01-02 03:04:05+0530' AS time),
       CAST('2025-01-02 23:59:60' AS time),
       CAST('2025-01-02 03:04:05 PST' AS time),
       CAST('2025-01-02 12:00 am' AS time),
       CAST('040506' AS time),
       CAST('2025-01-02 03:04:05.1234567-08' AS time);
SELECT CAST('1/8/1999' AS time);
SELECT CAST('2025-01-02 03:04:05.1234567-08' AS timestamp),
       CAST('2025-01-02 24:00:00' AS timestamp),
       CAST('08-Jan-99' AS timestamp),
       CAST('Thu Jan 2 03:04:05 2025' AS timestamp),
       CAST('J2451187' AS timestamp),
       CAST('2025/03/04' AS timestamp);
SELECT CAST('garbage' AS timestamp);
SELECT CAST('2025-01-02 03:04:05.1234567-08' AS timestamptz),
       CAST('08-Jan-99' AS timestamptz),
       CAST('01/02/03' AS timestamptz),
       CAST('2025-01-02 24:00:00' AS timestamptz),
       CAST('2025-1-2' AS timestamptz),
       CAST('12345-01-01' AS timestamptz);
SELECT CAST('' AS timestamptz);
SELECT CAST('1 ms 5 us' AS interval),
       CAST('1-2' AS interval),
       CAST('1 decade 1 century' AS interval),
       CAST('1.5 years' AS interval),
       CAST('1:2.5' AS interval),
       CAST('1:2' AS interval);
SELECT CAST('1 day 1 day' AS interval);
SELECT CAST('a0eebc999c0b4ef8bb6d6bb9bd380a11' AS uuid),
       CAST('a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11' AS uuid),
       CAST('A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11' AS uuid);
SELECT CAST('\x0' AS uuid);
SELECT CAST('a0eebc999c0b4ef8bb6d6bb9bd380a11' AS bytea),
       CAST('a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11' AS bytea),
       CAST('A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11' AS bytea),
       CAST('a0eebc99' AS bytea);
SELECT CAST('\x0' AS bytea);
SELECT CAST('2025-03-09 02:30:00' AS timestamp) - CAST('1 mon -3 days 04:05:06.7' AS interval),
       CAST('infinity' AS date) - CAST('24 hours' AS interval),
       CAST('1960-05-31 23:00:00+05:30' AS timestamptz) - CAST('0' AS interval),
       CAST('1900-12-31 12:00:01' AS timestamp) + CAST('0' AS interval),
       CAST('2025-03-09 02:30:00' AS timestamp) + CAST('125 years 7 mons 45 days 100 minutes' AS interval),
       CAST('2025-03-09 02:30:00' AS timestamp) - CAST('36 hours' AS interval);
SELECT CAST('1970-01-01' AS date) - CAST(-1 AS integer),
       CAST('1970-01-01' AS date) + CAST(-7 AS smallint),
       CAST('1999-12-31' AS date) - CAST(1 AS integer),
       CAST('infinity' AS date) - CAST(-1 AS integer),
       CAST('2021-01-03' AS date) - CAST(1 AS integer),
       CAST('2025-01-31' AS date) + CAST(1 AS integer);
SELECT CAST('9999-12-31' AS date) + CAST(2147483647 AS integer);
SELECT CAST('9999-12-31' AS date) - CAST('2025-03-09 02:30:00' AS timestamp),
       CAST('1999-12-31' AS date) - CAST('0044-03-15 BC' AS date),
       CAST('2025-03-09 02:30:00' AS timestamp) - CAST('1999-12-31' AS date),
       CAST('9999-12-31' AS date) - CAST('2021-01-03' AS date),
       CAST('9999-12-31' AS date) - CAST('2000-01-01' AS timestamp),
       CAST('1900-12-31 12:00:01' AS timestamp) - CAST('2025-11-02 05:30:00Z' AS timestamptz);
SELECT CAST('-infinity' AS timestamp) - CAST('2025-11-02 01:30:00' AS timestamp);
SELECT CAST('00:00' AS time) + CAST('0' AS interval),
       CAST('00:00' AS time) + CAST('90 days' AS interval),
       CAST('23:59:59.999999' AS time) + CAST('125 years 7 mons 45 days 100 minutes' AS interval),
       CAST('13:45:56.789' AS time) - CAST('-00:00:01.5' AS interval),
       CAST('13:45:56.789' AS time) - CAST('1 month' AS interval),
       CAST('23:59:59.999999' AS time) - CAST('0' AS interval);
SELECT CAST('2025-01-31' AS date) + CAST('13:45:56.789' AS time),
       CAST('0044-03-15 BC' AS date) + CAST('13:45:56.789' AS time),
       CAST('1970-01-01' AS date) + CAST('00:00' AS time),
       CAST('1999-12-31' AS date) + CAST('13:45:56.789' AS time),
       CAST('0001-01-01' AS date) + CAST('13:45:56.789' AS time),
       CAST('9999-12-31' AS date) + CAST('13:45:56.789' AS time);
SELECT CAST('23:59:59.999999' AS time) - CAST('13:45:56.789' AS time),
       CAST('23:59:59.999999' AS time) - CAST('00:00' AS time),
       CAST('00:00' AS time) - CAST('00:00' AS time),
       CAST('13:45:56.789' AS time) - CAST('00:00' AS time),
       CAST('00:00' AS time) - CAST('13:45:56.789' AS time),
       CAST('00:00' AS time) - CAST('23:59:59.999999' AS time);
SELECT CAST('24 hours' AS interval) - CAST('125 years 7 mons 45 days 100 minutes' AS interval),
       CAST('90 days' AS interval) + CAST('24 hours' AS interval),
       CAST('1 mon -3 days 04:05:06.7' AS interval) + CAST('24 hours' AS interval),
       CAST('125 years 7 mons 45 days 100 minutes' AS interval) - CAST('90 days' AS interval),
       CAST('0' AS interval) - CAST('36 hours' AS interval),
       CAST('-00:00:01.5' AS interval) + CAST('1 mon -3 days 04:05:06.7' AS interval);
SELECT CAST('1 mon -3 days 04:05:06.7' AS interval) * 10,
       CAST('36 hours' AS interval) * 10,
       CAST('1 month' AS interval) * 1.05,
       CAST('90 days' AS interval) * 0,
       CAST('1 month' AS interval) * 2,
       CAST('125 years 7 mons 45 days 100 minutes' AS interval) * -2.5;
SELECT CAST('1 month' AS interval) / 1.05,
       CAST('0' AS interval) / 2,
       CAST('1 month' AS interval) / -2.5,
       CAST('36 hours' AS interval) / 0.5,
       CAST('1 mon -3 days 04:05:06.7' AS interval) / 0.5,
       CAST('1 mon -3 days 04:05:06.7' AS interval) / 17.125;
SELECT CAST('1 day' AS interval) / 0;
SELECT CAST('24 hours' AS interval) < CAST('36 hours' AS interval),
       CAST('-00:00:01.5' AS interval) <> CAST('0' AS interval),
       CAST('24 hours' AS interval) > CAST('1 mon -3 days 04:05:06.7' AS interval),
       CAST('1 mon -3 days 04:05:06.7' AS interval) <= CAST('-00:00:01.5' AS interval),
       CAST('24 hours' AS interval) < CAST('90 days' AS interval),
       CAST('36 hours' AS interval) = CAST('1 month' AS interval);
SELECT CAST('1960-05-31 23:00:00+05:30' AS timestamptz) <> CAST('2025-11-02 01:30:00' AS timestamp),
       CAST('1900-12-31 12:00:01' AS timestamp) >= CAST('-infinity' AS timestamp),
       CAST('0044-03-15 BC' AS date) = CAST('2025-11-02 01:30:00' AS timestamp),
       CAST('infinity' AS date) <= CAST('2024-02-29' AS date),
       CAST('2000-01-01' AS timestamp) IS DISTINCT FROM CAST('1960-05-31 23:00:00+05:30' AS timestamptz),
       CAST('2025-01-31' AS date) <> CAST('2025-11-02 05:30:00Z' AS timestamptz);
SELECT CAST('2021-01-03' AS date) = '2024-02-29',
       CAST('1900-12-31 12:00:01' AS timestamp) <= '2024-02-29',
       CAST('2024-07-04 12:00:00.5-07' AS timestamptz) > '2024-02-29',
       CAST('2025-01-31' AS date) >= '2024-02-29',
       CAST('2021-01-03' AS date) < '2024-02-29',
       CAST('1900-12-31 12:00:01' AS timestamp) >= '2024-02-29';
SELECT extract(week FROM CAST('1999-12-31' AS date)),
       extract(month FROM CAST('2025-01-31' AS date)),
       extract(epoch FROM CAST('0001-01-01' AS date)),
       extract(isoyear FROM CAST('9999-12-31' AS date)),
       extract(week FROM CAST('2024-02-29' AS date)),
       extract(millennium FROM CAST('1999-12-31' AS date));
SELECT extract(milliseconds FROM CAST('9999-12-31' AS date));
SELECT extract(decade FROM CAST('2000-01-01' AS timestamp)),
       extract(year FROM CAST('2024-02-29 13:45:56.789' AS timestamp)),
       extract(microseconds FROM CAST('2025-11-02 01:30:00' AS timestamp)),
       extract(decade FROM CAST('1900-12-31 12:00:01' AS timestamp)),
       extract(week FROM CAST('2024-02-29 13:45:56.789' AS timestamp)),
       extract(millennium FROM CAST('1900-12-31 12:00:01' AS timestamp));
SELECT extract(timezone FROM CAST('1969-12-31 23:59:59.999999' AS timestamp));
SELECT extract(millennium FROM CAST('2024-07-04 12:00:00.5-07' AS timestamptz)),
       extract(decade FROM CAST('1960-05-31 23:00:00+05:30' AS timestamptz)),
       extract(isoyear FROM CAST('2025-03-08 07:30:00+00' AS timestamptz)),
       extract(year FROM CAST('2025-03-08 07:30:00+00' AS timestamptz)),
       extract(timezone_hour FROM CAST('1960-05-31 23:00:00+05:30' AS timestamptz)),
       extract(second FROM CAST('2025-11-02 05:30:00Z' AS timestamptz));
SELECT extract(microseconds FROM CAST('-1 year 2 mons' AS interval)),
       extract(milliseconds FROM CAST('1 day' AS interval)),
       extract(quarter FROM CAST('-1 year 2 mons' AS interval)),
       extract(century FROM CAST('1 month' AS interval)),
       extract(year FROM CAST('1 mon -3 days 04:05:06.7' AS interval)),
       extract(microseconds FROM CAST('24 hours' AS interval));
SELECT extract(timezone FROM CAST('1 month' AS interval));
SELECT extract(second FROM CAST('23:59:59.999999' AS time)),
       extract(second FROM CAST('13:45:56.789' AS time)),
       extract(milliseconds FROM CAST('13:45:56.789' AS time)),
       extract(microseconds FROM CAST('23:59:59.999999' AS time)),
       extract(epoch FROM CAST('23:59:59.999999' AS time)),
       extract(hour FROM CAST('23:59:59.999999' AS time));
SELECT extract(week FROM CAST('00:00' AS time));
SELECT date_part('decade', CAST('0044-03-15 BC' AS date)),
       date_part('minute', CAST('2024-07-04 12:00:00.5-07' AS timestamptz)),
       date_part('epoch', CAST('2025-03-09 02:30:00' AS timestamp)),
       date_part('doy', CAST('2025-03-08 07:30:00+00' AS timestamptz)),
       date_part('decade', CAST('0001-01-01' AS date)),
       date_part('isodow', CAST('1960-05-31 23:00:00+05:30' AS timestamptz));
SELECT date_part('timezone_hour', CAST('1900-12-31 12:00:01' AS timestamp));
SELECT date_trunc('dow', CAST('-infinity' AS timestamp)),
       date_trunc('hour', CAST('2025-03-09 02:30:00' AS timestamp)),
       date_trunc('century', CAST('9999-12-31' AS date)),
       date_trunc('microseconds', CAST('0001-01-01' AS date)),
       date_trunc('century', CAST('1900-12-31 12:00:01' AS timestamp)),
       date_trunc('isodow', CAST('infinity' AS date));
SELECT date_trunc('isodow', CAST('2025-03-09 02:30:00' AS timestamp));
SELECT date_trunc('year', CAST('-00:00:01.5' AS interval)),
       date_trunc('minute', CAST('1 month' AS interval)),
       date_trunc('second', CAST('125 years 7 mons 45 days 100 minutes' AS interval)),
       date_trunc('second', CAST('1 mon -3 days 04:05:06.7' AS interval)),
       date_trunc('day', CAST('1 day' AS interval)),
       date_trunc('hour', CAST('0' AS interval));
SELECT date_trunc('timezone_hour', CAST('36 hours' AS interval));
SELECT date_trunc('month', CAST('2025-03-08 07:30:00+00' AS timestamptz), 'europe/london'),
       date_trunc('millennium', CAST('1960-05-31 23:00:00+05:30' AS timestamptz), 'UTC'),
       date_trunc('week', CAST('2024-07-04 12:00:00.5-07' AS timestamptz), 'Asia/Kolkata'),
       date_trunc('minute', CAST('1960-05-31 23:00:00+05:30' AS timestamptz), 'UTC'),
       date_trunc('week', CAST('1960-05-31 23:00:00+05:30' AS timestamptz), 'America/New_York'),
       date_trunc('hour', CAST('2024-07-04 12:00:00.5-07' AS timestamptz), 'UTC');
SELECT date_trunc('microseconds', CAST('2024-07-04 12:00:00.5-07' AS timestamptz), 'Nowhere');
SELECT date_bin(CAST('-1 year 2 mons' AS interval), CAST('-infinity' AS timestamp), TIMESTAMP '2001-01-01'),
       date_bin(CAST('24 hours' AS interval), CAST('2025-11-02 01:30:00' AS timestamp), TIMESTAMP '2001-01-01'),
       date_bin(CAST('1 day' AS interval), CAST('-infinity' AS timestamp), TIMESTAMP '2001-01-01'),
       date_bin(CAST('24 hours' AS interval), CAST('1900-12-31 12:00:01' AS timestamp), TIMESTAMP '2001-01-01'),
       date_bin(CAST('1 mon -3 days 04:05:06.7' AS interval), CAST('-infinity' AS timestamp), TIMESTAMP '2001-01-01'),
       date_bin(CAST('-00:00:01.5' AS interval), CAST('-infinity' AS timestamp), TIMESTAMP '2001-01-01');
SELECT date_bin(CAST('0' AS interval), CAST('2000-01-01' AS timestamp), TIMESTAMP '2001-01-01');
SELECT age(CAST('2025-03-08 07:30:00+00' AS timestamptz), CAST('0001-01-01' AS date)),
       age(CAST('1999-12-31' AS date), CAST('2024-02-29 13:45:56.789' AS timestamp)),
       age(CAST('2021-01-03' AS date), CAST('2025-11-02 05:30:00Z' AS timestamptz)),
       age(CAST('2025-01-31' AS date), CAST('0044-03-15 BC' AS date)),
       age(CAST('1999-12-31' AS date), CAST('2024-02-29' AS date)),
       age(CAST('0001-01-01' AS date), CAST('9999-12-31' AS date));
SELECT age(CAST('2000-01-01' AS timestamp), CAST('-infinity' AS timestamp));
SELECT justify_interval(CAST('1 day' AS interval)),
       justify_days(CAST('36 hours' AS interval)),
       justify_hours(CAST('125 years 7 mons 45 days 100 minutes' AS interval)),
       justify_hours(CAST('36 hours' AS interval)),
       justify_interval(CAST('-1 year 2 mons' AS interval)),
       justify_interval(CAST('-00:00:01.5' AS interval));
SELECT CAST('1999-12-31' AS date) AT TIME ZONE 'PST',
       CAST('2024-02-29' AS date) AT TIME ZONE 'europe/london',
       CAST('1969-12-31 23:59:59.999999' AS timestamp) AT TIME ZONE 'UTC+3',
       CAST('2025-01-31' AS date) AT TIME ZONE 'America/New_York',
       CAST('2024-02-29' AS date) AT TIME ZONE 'UTC+3',
       CAST('1900-12-31 12:00:01' AS timestamp) AT TIME ZONE 'PST';
SELECT CAST('0044-03-15 BC' AS date) AT TIME ZONE 'Nowhere';
SELECT make_date(-1 * 700, 3, 1 * 6),
       make_date(-1 * 700, 2, 1 * 6),
       make_date(2 * 700, 5, 1 * 6),
       make_date(2 * 700, 2, 1 * 6),
       make_date(12 * 700, 1, 3 * 6),
       make_date(12 * 700, 12, 5 * 6);
SELECT make_date(3 * 700, 1, -1 * 6);
SELECT make_time(1 * 2, 2 * 5, 17.125),
       make_time(2 * 2, 1 * 5, 2),
       make_time(2 * 2, 1 * 5, 0.5),
       make_time(5 * 2, 3 * 5, 2),
       make_time(0 * 2, 2 * 5, 17.125),
       make_time(3 * 2, 5 * 5, 1.05);
SELECT make_time(2 * 2, 12 * 5, 144);
SELECT make_timestamp(2024, 2, 29, 5, 0, 0.001),
       make_timestamp(2024, 12, 29, 1, 0, 2),
       make_timestamp(2024, 2, 29, 2, 0, 10),
       make_timestamp(2024, 3, 29, 0, 0, 1.05),
       make_timestamp(2024, 12, 29, 5, 0, 17.125),
       make_timestamp(2024, 2, 29, 0, 0, 10);
SELECT make_timestamp(2024, 5, 29, -1, 0, 17.125);
SELECT make_timestamptz(2024, 7, 1, 12, 0, 0, 'UTC'),
       make_timestamptz(2024, 7, 1, 12, 0, 0, 'europe/london'),
       make_timestamptz(2024, 7, 1, 12, 0, 0, 'UTC+3'),
       make_timestamptz(2024, 7, 1, 12, 0, 0, 'PST'),
       make_timestamptz(2024, 7, 1, 12, 0, 0, 'America/New_York'),
       make_timestamptz(2024, 7, 1, 12, 0, 0, '+02');
SELECT make_timestamptz(2024, 7, 1, 12, 0, 0, 'Nowhere');
SELECT make_interval(0, 1, -1, 0, 2, 12, -2.5),
       make_interval(0, 0, 0, 5, 0, 1, 1.05),
       make_interval(5, 0, 0, -3, 0, 12, 0.001),
       make_interval(2, 2, 5, -3, 0, 1, 17.125),
       make_interval(-3, 0, -3, 3, 5, 3, -3),
       make_interval(1, 12, 3, 1, 12, 1, 0);
SELECT to_timestamp(CAST(-3 AS real)),
       to_timestamp(CAST(123456.789 AS double precision)),
       to_timestamp(CAST(1 AS integer)),
       to_timestamp(-0.001),
       to_timestamp(1.5),
       to_timestamp(CAST(1.1 AS real));
SELECT to_timestamp(CAST(123456789012345.6789 AS numeric(30,10)));
SELECT to_char(CAST('9999-12-31' AS date), 'YYYY-MM'),
       to_char(CAST('2000-01-01' AS timestamp), 'yyyy-mm-dd hh24:mi'),
       to_char(CAST('2025-11-02 01:30:00' AS timestamp), 'Day dy D ID'),
       to_char(CAST('1900-12-31 12:00:01' AS timestamp), 'YYYY-MM'),
       to_char(CAST('1999-12-31' AS date), 'yyyy-mm-dd hh24:mi'),
       to_char(CAST('2024-07-04 12:00:00.5-07' AS timestamptz), 'FMMonth FMDDth, YYYY');
SELECT to_char(CAST('90 days' AS interval), 'SSSS FF2'),
       to_char(CAST('90 days' AS interval), 'HH24:MI:SS.MS US'),
       to_char(CAST('-1 year 2 mons' AS interval), 'YYYY-MM-DD'),
       to_char(CAST('36 hours' AS interval), 'YYYYMMDD"T"HH24'),
       to_char(CAST('-00:00:01.5' AS interval), 'SSSS FF2'),
       to_char(CAST('1 day' AS interval), 'YYYY-MM');
SELECT to_char(CAST('125 years 7 mons 45 days 100 minutes' AS interval), 'FMMonth FMDDth, YYYY');
SELECT to_date('20250304', 'YYYYMMDD'),
       to_date('1st Jan 2020', 'DDth Mon YYYY'),
       to_date('4/3/25', 'DD/MM/YY'),
       to_date('2451187', 'J'),
       to_date('2025-03-04', 'YYYY-MM-DD'),
       to_date('2025-10-3', 'IYYY-IW-ID');
SELECT to_date('2025-02-30', 'YYYY-MM-DD');
SELECT to_timestamp('05 Dec 2000', 'DD Mon YYYY'),
       to_timestamp('2451187', 'J'),
       to_timestamp('44 BC', 'YYYY BC'),
       to_timestamp('2025', 'YYYY-MM'),
       to_timestamp('2025-03-04', 'YYYYMMDD'),
       to_timestamp('2025-03-04T15:00 -05:30', 'YYYY-MM-DD"T"HH24:MI TZH:TZM');
SELECT to_timestamp('2025-03-04 15', 'YYYY-MM-DD HH');
SELECT to_char(144, '9999MI'),
       to_char(17.125, 'FM9999MI'),
       to_char(0.5, '999'),
       to_char(-3, '$9G999D99'),
       to_char(0, '999.9%'),
       to_char(0.001, '.999');
SELECT to_char(CAST(12 AS integer), '9999PR'),
       to_char(CAST(32767 AS smallint), '999'),
       to_char(CAST(-2147483648 AS integer), '9999MI'),
       to_char(CAST(123456789012345.6789 AS numeric(30,10)), ''),
       to_char(CAST(3 AS bigint), '9999MI'),
       to_char(CAST(-1 AS integer), 'FM9999MI');
SELECT to_char(CAST(1e15 AS double precision), 'FMRN'),
       to_char(CAST(-0.5 AS double precision), 'FM999.999'),
       to_char(CAST(1e-5 AS double precision), '999.9%'),
       to_char(CAST(-0.5 AS double precision), 'FM9999MI'),
       to_char(CAST(-0.5 AS double precision), 'SG9999'),
       to_char(CAST(-0.5 AS double precision), '999V99');
SELECT to_number('1234.5', '999,999.99'),
       to_number('<12>', '999PR'),
       to_number('12,454.8-', '99G999D9S'),
       to_number('-12', '999'),
       to_number('  42', '9999'),
       to_number('1,234.56', '9,999.99');
SELECT to_number('x', '9');
SELECT 'a' || CAST('1970-01-01' AS date),
       CAST('ab  ' AS varchar(6)) || '  pad  ',
       CAST('ab' AS text) || CAST('2025-11-02 05:30:00Z' AS timestamptz),
       'b' || CAST('2025-11-02 01:30:00' AS timestamp),
       'Hello World' || CAST('abc' AS bytea),
       'naïve café' || CAST('a\\b\001' AS bytea);
SELECT CAST(1 AS double precision) || 'b',
       CAST(123456789012345.6789 AS numeric(30,10)) || 'a,b,,c',
       CAST('125 years 7 mons 45 days 100 minutes' AS interval) || 'it''s',
       2.5 || 'a',
       true || CAST('ab  ' AS varchar(6)),
       CAST('ab' AS char(5)) || 'abc';
SELECT 'it''s' IS DISTINCT FROM '  pad  ',
       '  pad  ' <= CAST('ab' AS char(5)),
       'Hello World' > CAST('ab' AS text),
       'a' >= 'abc',
       'abc' <> '100%_x',
       '  pad  ' < 'a';
SELECT quote_nullable('  pad  '),
       quote_nullable('it''s'),
       upper(','),
       length(','),
       md5('b'),
       lower(CAST('ab' AS char(5)));
SELECT lpad(CAST('ab' AS text), 0),
       left(CAST('ab' AS char(5)), 2),
       rpad('b', -3),
       repeat(CAST('ab' AS text), 3),
       repeat('Hello World', -3),
       left('  pad  ', -3);
SELECT substring('a' FROM 5 FOR 5),
       substring(CAST('ab  ' AS varchar(6)) FROM 3 FOR 5),
       substring('a,b,,c' FROM 2 FOR 0),
       substring('' FROM 2 FOR 0),
       substring(CAST('ab  ' AS varchar(6)) FROM 12 FOR 12),
       substring(CAST('ab' AS text) FROM 1 FOR 3);
SELECT substring('  pad  ' FROM 0 FOR -1);
SELECT overlay('b' PLACING 'it''s' FROM 1 FOR -3),
       overlay('a' PLACING '  pad  ' FROM 1 FOR 5),
       overlay('abc' PLACING 'abc' FROM 12 FOR 2),
       overlay('it''s' PLACING ',' FROM 5 FOR 2),
       overlay('it''s' PLACING 'a,b,,c' FROM 2 FOR -1),
       overlay('b' PLACING 'abc' FROM 2 FOR 5);
SELECT overlay('abc' PLACING 'b' FROM -3 FOR 3);
SELECT ltrim('b', 'a,b,,c'),
       concat(CAST('ab' AS char(5)), 'it''s'),
       btrim('it''s', '  pad  '),
       concat(CAST(NULL AS text), '  pad  '),
       starts_with(CAST('ab  ' AS varchar(6)), 'a'),
       starts_with(CAST('ab  ' AS varchar(6)), 'it''s');
SELECT position('a,b,,c' IN 'naïve café'),
       position('' IN ','),
       position('it''s' IN '100%_x'),
       position('it''s' IN 'b'),
       position('abc' IN '  pad  '),
       position('Hello World' IN 'it''s');
SELECT concat_ws('Hello World', '  pad  ', '100%_x'),
       concat_ws(CAST('ab  ' AS varchar(6)), 'abc', 'abc'),
       translate('a', '  pad  ', ','),
       concat_ws(CAST('ab' AS text), 'it''s', '100%_x'),
       concat_ws('b', 'abc', 'a'),
       concat_ws('b', '', 'a,b,,c');
SELECT lpad('100%_x', 2, 'abc'),
       lpad('a,b,,c', 2, 'a'),
       lpad('a', 0, ','),
       lpad('it''s', 2, 'a,b,,c'),
       lpad('b', 2, 'a,b,,c'),
       lpad('naïve café', 0, ',');
SELECT split_part('a', ',', 2),
       split_part(',', 'abc', 1),
       split_part('100%_x', ',', -1),
       split_part('  pad  ', 'a', -3),
       split_part(CAST('ab' AS text), '100%_x', 12),
       split_part('', 'a', 2);
SELECT split_part('', 'Hello World', 0);
SELECT concat(CAST('abc' AS bytea), '100%_x'),
       concat(CAST(1e15 AS double precision), CAST('2021-01-03' AS date)),
       concat(CAST('1900-12-31 12:00:01' AS timestamp), CAST(123456789012345.6789 AS numeric(30,10))),
       concat(CAST(7.25 AS numeric(30,10)), CAST(-0.5 AS double precision)),
       concat('b', CAST('2024-02-29' AS date)),
       concat(CAST('1960-05-31 23:00:00+05:30' AS timestamptz), CAST('1e308' AS double precision));
SELECT chr(CAST(1 AS integer)),
       chr(CAST(12 AS integer)),
       chr(CAST(32767 AS smallint));
SELECT chr(CAST(-2147483648 AS integer));
SELECT to_hex(CAST(1000003 AS bigint)),
       to_hex(CAST(-2147483648 AS integer)),
       to_hex(CAST(2147483647 AS integer)),
       to_hex(CAST(1 AS integer)),
       to_hex(CAST(-1 AS integer)),
       to_hex(CAST(9223372036854775807 AS bigint));
SELECT to_hex(CAST(0 AS smallint));
SELECT format('%s and %s', CAST('ab  ' AS varchar(6)), CAST('ab  ' AS varchar(6))),
       format('%s and %s', CAST('ab  ' AS varchar(6)), CAST('ab' AS char(5))),
       format('%2$s %1$s', 'Hello World', 'it''s'),
       format('%2$s %1$s', CAST('ab' AS char(5)), CAST(1e15 AS double precision)),
       format('%%', '', CAST('ab' AS char(5))),
       format('%I = %L', 'it''s', CAST('1e308' AS double precision));
SELECT format('%s %s %s', CAST('ab  ' AS varchar(6)), 0.0);
SELECT CAST('ab' AS text) ILIKE '',
       CAST('ab' AS char(5)) LIKE 'a%',
       ',' ILIKE '%ï_e%',
       'a' LIKE '%\%\_%',
       '' NOT LIKE '%c',
       'a,b,,c' LIKE '%\%\_%';
SELECT 'a' LIKE '%#%#_x' ESCAPE '#',
       'a,b,,c' LIKE '%#%#_x' ESCAPE '#',
       '' LIKE '%#%#_x' ESCAPE '#',
       'Hello World' LIKE '%#%#_x' ESCAPE '#',
       CAST('ab  ' AS varchar(6)) LIKE '%#%#_x' ESCAPE '#',
       CAST('ab' AS char(5)) LIKE '%#%#_x' ESCAPE '#';
SELECT substring('abcdefg' SIMILAR 'a*#"%#"g*#"x' ESCAPE '#');
SELECT 'abc' SIMILAR TO '%[0-9]+%',
       '  pad  ' SIMILAR TO '%[0-9]+%',
       ',' SIMILAR TO '%[0-9]+%',
       CAST('ab' AS char(5)) SIMILAR TO 'a.c',
       'b' SIMILAR TO '(a|b)%',
       'a,b,,c' SIMILAR TO '%[0-9]+%';
SELECT '  pad  ' ~ '[^a-c,]+',
       'a' !~ 'l{2}',
       CAST('ab' AS char(5)) ~ '(?i)HELLO',
       '100%_x' ~* '(a)|(b)',
       CAST('ab' AS char(5)) ~* '^a',
       CAST('ab' AS text) ~* 'a.*?,';
SELECT '' !~ '(';
SELECT substring('  pad  ' FROM 'a|ab|abc'),
       substring('a,b,,c' FROM 'a|ab|abc'),
       substring('naïve café' FROM '[^a-c,]+'),
       substring('it''s' FROM 'l*'),
       substring('abc' FROM '^a'),
       substring('it''s' FROM '[\w,]+');
SELECT substring('Hello World' FROM '(');
SELECT regexp_replace('a,b,,c', '(\w+) (\w+)', '\\', ''),
       regexp_replace(',', '(a)|(b)', '', ''),
       regexp_replace('a,b,,c', 'c$', 'X', 'g'),
       regexp_replace('Hello World', 'a|ab|abc', '', ''),
       regexp_replace('a,b,,c', '(\w+) (\w+)', '\2\1', 'g'),
       regexp_replace('naïve café', '(a)|(b)', '\\', 'g');
SELECT regexp_replace('b', '(', '\2\1', 'gi');
SELECT regexp_count('', 'l{2}', 3),
       regexp_substr('it''s', '', 2),
       regexp_count('', '[]%]', 3),
       regexp_count('Hello World', '[^a-c,]+', 3),
       regexp_count('naïve café', '[^a-c,]+', 3),
       regexp_instr('b', '(?i)HELLO', 12);
SELECT regexp_count('Hello World', 'l*', -3);
SELECT substring('foobar', '%#"o_b#"%', '#');
SELECT encode(CAST('a\\b\001' AS bytea), 'base64'),
       encode(CAST('\x00ff10' AS bytea), 'base64'),
       encode(CAST('a\\b\001' AS bytea), 'hex'),
       encode(CAST('abc' AS bytea), 'hex'),
       encode(CAST('' AS bytea), 'escape'),
       encode(CAST('' AS bytea), 'base64');
SELECT encode(CAST('' AS bytea), 'other');
SELECT decode(encode(CAST('\x00ff10' AS bytea), 'hex'), 'hex'),
       decode(encode(CAST('' AS bytea), 'base64'), 'base64'),
       decode(encode(CAST('abc' AS bytea), 'base64'), 'escape'),
       decode(encode(CAST('abc' AS bytea), 'hex'), 'hex'),
       decode(encode(CAST('a\\b\001' AS bytea), 'hex'), 'hex'),
       decode(encode(CAST('\x00ff10' AS bytea), 'escape'), 'escape');
SELECT decode(encode(CAST('a\\b\001' AS bytea), 'other'), 'base64');
SELECT sha256(CAST('abc' AS bytea) || CAST('a\\b\001' AS bytea)),
       length(CAST('\x00ff10' AS bytea) || CAST('a\\b\001' AS bytea)),
       md5(CAST('\x00ff10' AS bytea) || CAST('' AS bytea)),
       sha256(CAST('abc' AS bytea) || CAST('' AS bytea)),
       sha256(CAST('a\\b\001' AS bytea) || CAST('a\\b\001' AS bytea)),
       length(CAST('abc' AS bytea) || CAST('' AS bytea));
SELECT substring(CAST('' AS bytea) FROM 2 FOR 12),
       substring(CAST('a\\b\001' AS bytea) FROM 5 FOR 2),
       substring(CAST('' AS bytea) FROM 1 FOR 12),
       substring(CAST('\x00ff10' AS bytea) FROM 12 FOR 3),
       substring(CAST('abc' AS bytea) FROM 12 FOR 0),
       substring(CAST('abc' AS bytea) FROM 0 FOR 0);
SELECT substring(CAST('' AS bytea) FROM 0 FOR -3);
SELECT get_byte(CAST('a\\b\001' AS bytea), 1),
       get_byte(CAST('a\\b\001' AS bytea), 3),
       get_byte(CAST('abc' AS bytea), 0),
       get_byte(CAST('\x00ff10' AS bytea), 0),
       get_byte(CAST('abc' AS bytea), 2),
       get_byte(CAST('\x00ff10' AS bytea), 2);
SELECT get_byte(CAST('a\\b\001' AS bytea), -1);
SELECT pg_size_pretty(CAST(CAST(9223372036854775807 AS bigint) AS bigint) * 3);
-- expect: 0A000
SELECT 'aa' ~ '(a)\1';
SELECT regexp_matches('a', 'a');
-- expect: 53200
SELECT repeat('x', 1000000000);

-- A batch of one row is not a constant: it may be NULL, over any value (sqllogictest's random/expr/slt_good_82).
SELECT 96 * x / (48 + nullif(x, 1)), 96 * x % (48 + nullif(x, 1)) FROM generate_series(1::bigint, 1) x;
SELECT round(x * 1.25, 1 + nullif(x, 1)), trunc(x * 1.25, 1 + nullif(x, 1)) FROM generate_series(1, 1) x;
SELECT code::bpchar, octet_length(code::bpchar), coalesce(code, code::bpchar) FROM (SELECT x::char(4) FROM generate_series(1, 2) x) t (code);
