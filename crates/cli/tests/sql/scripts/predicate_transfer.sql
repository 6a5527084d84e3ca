-- A build side may be thinned by the keys of its probe side only where that changes no row.

CREATE TABLE bill (id int, ref text, lot int, amount int) DISTRIBUTED BY (id);
INSERT INTO bill SELECT n, CASE WHEN n % 13 > 0 THEN 'ref ' || n * 3 END, n % 50, n % 7 FROM generate_series(1, 6000) n;
CREATE TABLE receipt (ref text, bill_id int, lot int) DISTRIBUTED BY (ref);
INSERT INTO receipt SELECT CASE WHEN n % 17 > 0 THEN 'ref ' || n * 2 END, n, n % 9 FROM generate_series(1, 3000) n;
CREATE TABLE lot (lot int, code int) DISTRIBUTED BY (lot);
INSERT INTO lot SELECT n, n + 1 FROM generate_series(1, 20) n;
ANALYZE bill, receipt, lot;

-- This setting asks for every filter and transfer that is sound.
SET ledgerline.exaggeration = 3;
SET ledgerline.broadcast = off;
SELECT count(*), sum(r.bill_id) FROM bill b JOIN receipt r USING (ref) WHERE b.lot < 5;
SELECT count(*), count(r.ref) FROM bill b LEFT JOIN receipt r USING (ref, lot) WHERE b.amount = 1;
SELECT count(*), count(b.ref) FROM (SELECT * FROM bill WHERE lot < 5) b FULL JOIN receipt r USING (ref);
SELECT sum((SELECT bill_id FROM receipt r WHERE r.ref = b.ref)) FROM bill b WHERE lot < 5;
SELECT count(*) FROM bill WHERE lot < 5 AND ref NOT IN (SELECT ref FROM receipt);
SELECT count(*) FROM bill WHERE lot < 5 AND ref NOT IN (SELECT ref FROM receipt WHERE ref IS NOT NULL);
SELECT count(*), sum(r.bill_id) FROM bill b JOIN receipt r ON upper(r.ref) = upper(b.ref) AND r.lot + 1 = b.lot;

-- An anti join's rows may be dropped early only for a key that the other side surely has. NULL is no such key.
SELECT count(*), sum(id) FROM bill b WHERE NOT EXISTS (SELECT FROM receipt r WHERE r.bill_id = b.id AND r.lot > 2);
SELECT count(*), sum(id) FROM bill b WHERE NOT EXISTS (SELECT FROM receipt r WHERE r.bill_id = b.id AND r.lot > b.amount);
CREATE TABLE claim AS SELECT n AS id, nullif(n, n / 5 * 5) AS bill_id, n * 1000000007::bigint AS far FROM generate_series(1, 5000) n;
SELECT count(*), sum(id) FROM claim c WHERE NOT EXISTS (SELECT FROM receipt r WHERE r.bill_id = c.bill_id);
SELECT count(*), sum(id) FROM claim c WHERE NOT EXISTS (SELECT FROM claim d WHERE d.far = c.far AND d.bill_id > 900);
SET ledgerline.disabled_rules = 'runtime_key_filter';
SELECT count(*), sum(id) FROM claim c WHERE NOT EXISTS (SELECT FROM receipt r WHERE r.bill_id = c.bill_id);
RESET ledgerline.disabled_rules;

-- The key 100 is in no row of the table that it is computed from.
SELECT count(*), count(r.bill_id) FROM bill b LEFT JOIN lot l USING (lot) LEFT JOIN receipt r ON r.bill_id = coalesce(l.code, 100);

-- Rows that have moved for a join must still go home to be deleted, although their table was also read where it lies.
DELETE FROM bill b USING receipt r WHERE r.ref = b.ref AND b.lot < 25;
SELECT count(*), sum(id) FROM bill;
UPDATE bill b SET amount = r.lot FROM receipt r WHERE r.ref = b.ref;
SELECT count(*), sum(id * amount) FROM bill;
