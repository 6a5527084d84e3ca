-- At version 3 every foreign key is a hint, and so is a unique key without the distribution key.
CREATE TABLE old (id int PRIMARY KEY, code int UNIQUE, above int REFERENCES old ON DELETE CASCADE);
INSERT INTO old VALUES (1, 7, 99), (2, 7, 1);
-- Each segment gets a file that is large enough to be rewritten in a later format.
CREATE TABLE scan (id bigint, parcel bigint, shipper int) DISTRIBUTED BY (id);
INSERT INTO scan SELECT n, n * 742938285 % 2147483647, CASE WHEN n % 2 = 0 THEN n * n % 2147483647 ELSE 1 END FROM generate_series(1::bigint, 600000) n;
SELECT count(*), sum(id), sum(parcel), sum(shipper) FROM scan;
SELECT id FROM scan WHERE parcel = 742938285;
CREATE TABLE scan_size AS SELECT bytes FROM gp_table_size WHERE relname = 'scan';
