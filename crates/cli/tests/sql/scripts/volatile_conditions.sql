CREATE TABLE a AS SELECT id, id % 2 AS k FROM generate_series(0, 9) id;
CREATE TABLE b AS SELECT id FROM generate_series(1, 5) id;
CREATE SEQUENCE s;
CREATE FUNCTION same(n bigint) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
CREATE FUNCTION tenth(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 10 / n; END';

-- A function that is VOLATILE by default is called in the select list that has it, also inside a subquery.
CREATE VIEW parts AS SELECT a.id, tenth(a.id) AS part FROM a JOIN b ON a.id + 0 = b.id;
SELECT (SELECT count(*) FROM (SELECT tenth(a.id) AS part FROM a JOIN b ON a.id + 0 = b.id) q WHERE part > 2);
SELECT (SELECT count(*) FROM parts JOIN b ON b.id = part);
SELECT id, (SELECT count(*) FROM (SELECT tenth(a.id) AS part FROM a JOIN b ON a.id + 0 = b.id) q WHERE part > o.id) FROM b o;
SELECT id FROM b o WHERE EXISTS (SELECT FROM (SELECT tenth(a.id) AS part FROM a JOIN b ON a.id + 0 = b.id WHERE a.id <= o.id) q WHERE part < 4);
SELECT id FROM b WHERE id IN (SELECT tenth(id) FROM a WHERE id IN (SELECT id + 0 FROM b)) AND id > 2;

-- A volatile condition guards a subquery.
SELECT CASE WHEN same(k) = 5 THEN (SELECT u.id FROM a u WHERE u.k = a.k) END FROM a;
SELECT CASE WHEN random() < 2 THEN 0 ELSE (SELECT id FROM b) END FROM a;
SELECT CASE WHEN k = 0 THEN 0 WHEN same(k) = 1 THEN 1 ELSE (SELECT id FROM b) END FROM a;
SELECT coalesce(same(k), (SELECT id FROM b)), same(k) < 2 OR (SELECT id FROM b) > 0, same(k) > 2 AND (SELECT id FROM b) > 0 FROM a;
SELECT CASE WHEN same(id) > 0 THEN (SELECT 10 / a.id FROM b WHERE b.id = 1) END FROM a;
SELECT CASE WHEN id > 0 THEN CASE WHEN tenth(id) > 10 THEN (SELECT id FROM b) END END FROM a;
SELECT CASE WHEN same(sum(id)) < 0 THEN (SELECT id FROM b) END FROM a GROUP BY k;
SELECT CASE WHEN same(k) < 0 THEN (SELECT id FROM b) END FROM a GROUP BY same(k);
SELECT id FROM a WHERE same(k) < 2 OR (SELECT id FROM b) > 0;
SELECT id FROM a WHERE CASE WHEN same(k) > 2 AND (SELECT id FROM b) > 0 THEN false ELSE true END;
SELECT a.id, b.id FROM a LEFT JOIN b ON a.id = b.id AND CASE WHEN same(k) = 5 THEN (SELECT id FROM b) > 0 ELSE true END;
SELECT a.id, b.id FROM a FULL JOIN b ON a.id = b.id AND CASE WHEN same(k) = 5 THEN (SELECT id FROM b) > 0 ELSE true END;
SELECT count(CASE WHEN nextval('s') < 0 THEN (SELECT id FROM b) END) FROM a;
SELECT nextval('s');
SELECT CASE WHEN same(k) = 1 THEN (SELECT id FROM b) END FROM a;

-- A FULL JOIN computes a volatile field once for each pair of rows.
SELECT a.id, b.id FROM a FULL JOIN b ON a.id = b.id AND (a.id + nextval('s') * 0, a.k) < (b.id, 1);
SELECT nextval('s');
SELECT a::text, b::text FROM a FULL JOIN b ON a.id = b.id AND (a.id + random() * 0, a.k) < (b.id, 1);
SELECT id, (SELECT count(*) FROM a FULL JOIN b ON a.id = b.id AND (a.id + random() * 0, 1) < (o.id, 2)) FROM b o;

-- A whole row comes from beneath a FULL JOIN that is made by pairs.
SELECT a::text, b::text, c::text FROM a LEFT JOIN b c ON c.id = a.id + 3 FULL JOIN b ON a.id = b.id AND (random() + a.id < b.id OR b.id IN (SELECT k FROM a));
SELECT a::text, b::text, c::text, d::text FROM b d FULL JOIN (b c FULL JOIN a ON c.id = a.id - 7 AND (a.id + random(), 1) > (c.id, 1)) ON d.id = a.id AND (d.id + random(), 1) > (c.id, 1) LEFT JOIN b ON b.id = a.k;

-- All copies of a replicated table change the rows that a volatile subquery has chosen, also among rows that are alike.
CREATE TABLE r (id int, amount numeric, note json, changes int) DISTRIBUTED REPLICATED;
INSERT INTO r SELECT g % 2 + 1, CASE WHEN g % 3 = 0 THEN 1.0 ELSE 1.00 END, CASE WHEN g % 5 = 0 THEN '{}'::json END, 0 FROM generate_series(1, 60) g;
UPDATE r SET changes = changes + 1 WHERE EXISTS (SELECT FROM b WHERE b.id = r.id AND random() < 2);
UPDATE r SET changes = changes + 1 WHERE (SELECT nextval('s') FROM b WHERE b.id = r.id) % 3 = 0;
UPDATE r SET changes = changes + a.id FROM a WHERE a.id = r.id AND (SELECT random() FROM b WHERE b.id = a.id) < 2;
SELECT sum(changes), count(*), count(note), sum(length(amount::text)) FROM r;
DELETE FROM r WHERE (SELECT nextval('s') FROM b WHERE b.id = r.id) % 2 = 0;
SELECT nextval('s');
-- Each row of `a` meets the copy on its own segment.
SELECT count(DISTINCT rows), min(n) FROM (
    SELECT string_agg(r::text, ',' ORDER BY r::text) AS rows, count(*) AS n FROM a, r GROUP BY a.id) q;

-- Rows that differ only in their padding are not alike. It takes several batches for two numberings to differ.
CREATE TABLE spread AS SELECT g, rpad('a', 1 + g % 3)::bpchar AS code FROM generate_series(1, 100000) g;
CREATE TABLE padded (code bpchar, codes bpchar[]) DISTRIBUTED REPLICATED;
INSERT INTO padded SELECT CASE WHEN g % 2 = 0 THEN code END, CASE WHEN g % 2 = 1 THEN ARRAY[code] END FROM spread;
DELETE FROM padded WHERE (SELECT random() * 0 + octet_length(coalesce(code, codes[1]))) = 2;
SELECT DISTINCT octet_length(code), codes::text, count(*) FROM a, padded GROUP BY a.id, 1, 2;

-- Only what a body does counts, and not the words in it.
CREATE FUNCTION doubled(open int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE "Close" int := open * 2; comment text := 'delete, or call nextval()';
BEGIN /* update yearly */ RETURN "Close"; END $$;
UPDATE r SET changes = 0 WHERE EXISTS (SELECT FROM b WHERE b.id = r.id AND doubled(b.id) > 0);
CREATE FUNCTION quoted(n int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN "gen_random_uuid" /* */ (); END $$;
SELECT count(DISTINCT (SELECT quoted(b.id) FROM b WHERE b.id = a.k + 1)) FROM a;
CREATE FUNCTION logged(n int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN BEGIN RETURN 1 / n; EXCEPTION WHEN OTHERS THEN IF n = 0 THEN INSERT INTO b VALUES (n); END IF; END; RETURN 0; END $$;
-- expect: 0A000
SELECT count(*) FROM (SELECT (SELECT logged(a.id)) FROM a) q;
