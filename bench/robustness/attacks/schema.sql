-- Tables for sqlsmith: every type and distribution, with NULLs, a hot key, extreme values and no rows at all.
CREATE TABLE parcels (id bigint NOT NULL, depot int, weight numeric(12, 3), label text, fragile boolean, sent timestamptz, due date) DISTRIBUTED BY (id);
CREATE TABLE depots (depot int NOT NULL, code char(4), name varchar(20), opens time, area float8, tag uuid) DISTRIBUTED REPLICATED;
CREATE TABLE scans (parcel bigint, depot smallint, seen timestamp, waited interval, reading real, price numeric, photo bytea, note text) DISTRIBUTED RANDOMLY;
CREATE TABLE extremes (i2 smallint, i4 int, i8 bigint, n numeric(38, 0), f float8, t text, d date, ts timestamp, span interval, b boolean) DISTRIBUTED BY (t, i4);
CREATE TABLE nothing (id int, amount numeric(10, 2), name text, day date) DISTRIBUTED BY (id);

INSERT INTO parcels
SELECT n, CASE WHEN n % 3 = 0 THEN 1 ELSE nullif(n % 11, 7) END, nullif(n % 97, 5) * 1.125, nullif('parcel ' || n % 13, 'parcel 4'),
       nullif(n % 3, 2) = 0, timestamptz '2024-02-27 00:00+00' + n * interval '97 minutes', date '2024-03-01' + nullif(n % 40, 9)
FROM generate_series(1, 300) AS n;

INSERT INTO depots
SELECT n, 'D' || n, nullif('dépôt ' || n, 'dépôt 3'), time '06:00' + n * interval '25 minutes', nullif(n, 2) * 1e3::float8 / 7, md5(n::text)::uuid
FROM generate_series(0, 8) AS n;

INSERT INTO scans
SELECT nullif(n * 7 % 50, 0), n % 12, timestamp '2024-03-09 22:00' + nullif(n, 8) * interval '1 hour', nullif(n % 9, 1) * interval '1 day 90 seconds',
       n / 8.0, nullif(n, 3) / 7.0, md5(n::text)::bytea, repeat('ab%_\', nullif(n % 5, 4))
FROM generate_series(1, 40) AS n;

INSERT INTO extremes VALUES
    (32767, 2147483647, 9223372036854775807, 99999999999999999999999999999999999999, 'Infinity', repeat('ß', 5000), 'infinity', 'infinity', '178000000 years', true),
    (-32768, -2147483648, -9223372036854775808, -99999999999999999999999999999999999999, 'NaN', '', '4713-01-01 BC', '-infinity', '-178000000 years', false),
    (0, 0, 0, 0, '-0', '(', '2000-02-29', '1999-12-31 23:59:59.999999', '0', NULL),
    (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);

CREATE VIEW loads AS SELECT depot, count(*) AS parcels, sum(weight) AS weight, max(label) AS label FROM parcels GROUP BY depot;
