-- `ctid` tells rows apart, whatever the distribution. Its values and their order are not PostgreSQL's.
CREATE TABLE scans (parcel int, depot text) DISTRIBUTED RANDOMLY;
INSERT INTO scans SELECT n % 500, 'depot ' || n % 500 % 7 FROM generate_series(1, 3000) n;
INSERT INTO scans SELECT * FROM scans WHERE parcel < 20;
SELECT count(*), count(DISTINCT ctid), count(DISTINCT ctid::text), bool_and(ctid::text::tid = ctid), pg_typeof(min(ctid)) FROM scans;
SELECT count(*) FROM scans a JOIN scans b ON a.ctid = b.ctid AND a.parcel = b.parcel;
SELECT count(*) FROM scans WHERE ctid BETWEEN '(0,0)'::tid AND '(4294967295,0)'::tid;
DELETE FROM scans a USING scans b WHERE a.ctid < b.ctid AND a.parcel = b.parcel AND a.parcel < 100;
DELETE FROM scans WHERE parcel < 200 AND ctid NOT IN (SELECT min(ctid) FROM scans GROUP BY parcel, depot);
DELETE FROM scans a WHERE parcel < 300 AND ctid <> (SELECT max(ctid) FROM scans b WHERE b.parcel = a.parcel);
DELETE FROM scans WHERE ctid IN (SELECT ctid FROM (SELECT ctid, row_number() OVER (PARTITION BY parcel ORDER BY ctid) FROM scans) n WHERE row_number > 1);
SELECT count(*), count(DISTINCT parcel) FROM scans;
UPDATE scans SET depot = 'lost' WHERE ctid = ANY (ARRAY(SELECT ctid FROM scans ORDER BY parcel LIMIT 3));
SELECT parcel FROM scans WHERE depot = 'lost' ORDER BY 1;

CREATE TABLE depots (name text) DISTRIBUTED REPLICATED;
INSERT INTO depots VALUES ('a'), ('b'), ('a');
INSERT INTO depots VALUES ('a'), ('c'), ('c');
DELETE FROM depots a USING depots b WHERE a.ctid < b.ctid AND a.name = b.name AND a.name = 'c';
DELETE FROM depots WHERE ctid NOT IN (SELECT min(ctid) FROM depots GROUP BY name);
UPDATE depots SET name = 'z' WHERE ctid = (SELECT ctid FROM depots WHERE name = 'b');
SELECT name, count(*) FROM depots, scans GROUP BY 1 ORDER BY 1;

CREATE TABLE days (day int, n int) PARTITION BY RANGE (day);
CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (5);
CREATE TABLE late PARTITION OF days FOR VALUES FROM (5) TO (10);
INSERT INTO days SELECT n % 10, n % 20 FROM generate_series(1, 100) n;
DELETE FROM days a WHERE EXISTS (SELECT FROM days b WHERE (b.day, b.n) = (a.day, a.n) AND b.ctid < a.ctid);
SELECT count(*) FROM days;

SELECT '(1,2)'::tid::text, '(1,2)'::tid < '(1,10)', '{"(4294967295,65535)"}'::tid[]::text;
SELECT '(1)'::tid;
SELECT '(1,65536)'::tid;
SELECT ctid FROM (SELECT * FROM scans) s;
