-- PL/pgSQL functions that are called for each row, and so run on the segments as programs.
CREATE TABLE parcel (id int, kilos numeric(8,2), zone text, code text, sent date, sizes int[]) DISTRIBUTED BY (id);
INSERT INTO parcel
SELECT n, CASE WHEN n % 11 > 0 THEN n * 37 % 900 * 0.05 END, CASE WHEN n % 13 > 0 THEN 'z' || n % 5 END,
       CASE n % 7 WHEN 0 THEN 'x' || n WHEN 1 THEN NULL WHEN 2 THEN '99999999999' ELSE (n * 7919)::text END, DATE '2026-01-01' + n % 90,
       CASE WHEN n % 9 > 0 THEN ARRAY[n % 4, NULL, n % 7] ELSE '{}' END
FROM generate_series(1, 3000) n;
CREATE TABLE tariff (zone text, since date, rate numeric(6,3), divisor int) DISTRIBUTED BY (since);
INSERT INTO tariff SELECT 'z' || n % 4, DATE '2026-01-05' + n * 3, 1 + n * 0.125, n % 4 FROM generate_series(0, 23) n;
CREATE TABLE zone (zone text, parent text, surcharge numeric) DISTRIBUTED BY (zone);
INSERT INTO zone VALUES ('z0', 'z1', 1.5), ('z1', NULL, 0), ('z2', 'z0', 2.25), ('z2', 'z1', 3), ('z3', 'z9', NULL);

-- Branches.
CREATE FUNCTION postage(kilos numeric) RETURNS numeric LANGUAGE plpgsql AS $$
BEGIN
    IF kilos < 5 THEN RETURN 4; ELSIF kilos < 20 THEN RETURN kilos * 0.9; ELSE RETURN 18 + kilos / 3; END IF;
END $$;
SELECT id, postage(kilos) FROM parcel WHERE id % 97 = 0 ORDER BY id;
SELECT postage(kilos) > 15, count(*), sum(postage(kilos)) FROM parcel GROUP BY postage(kilos) > 15 ORDER BY 1;
SELECT zone, postage(sum(kilos)) FROM parcel GROUP BY ROLLUP (zone) ORDER BY 1, 2;
SELECT a.id, b.id FROM parcel a JOIN parcel b ON postage(a.kilos) = b.kilos WHERE a.id < 30 ORDER BY 1, 2;
CREATE FUNCTION size_of(n int, OUT label varchar) LANGUAGE plpgsql STRICT IMMUTABLE AS $$
DECLARE half CONSTANT numeric(4,1) := n % 100 / 3.0; other ALIAS FOR n;
BEGIN
    CASE other % 4 WHEN 0, 1 THEN label := 'small ' || half; WHEN 2 THEN RETURN; ELSE n := n * 2; label := n; END CASE;
    <<inner_block>> DECLARE n text := 'hidden'; BEGIN
        EXIT inner_block WHEN size_of.n > 1000;
        label := label || ' ' || n;
    END;
END $$;
SELECT id, size_of(nullif(id, 2002)) FROM parcel WHERE id % 143 = 0 ORDER BY id;
CREATE FUNCTION larger(a anyelement, b anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN IF a > b THEN RETURN a; END IF; RETURN $2; END';
SELECT max(larger(id, 7)), min(larger(zone, 'z2')), min(larger(sent, '2026-02-01')), sum(larger(kilos, 1.0)) FROM parcel;

-- Assignments convert, by way of text where they must.
CREATE FUNCTION converts(n int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE flag boolean := n % 2; day date := '2026-03-' || 1 + n % 28; at timestamp(0) := day + n * INTERVAL '0.4 s'; short char(4) := n % 100; whole int := n / 7.0;
BEGIN RETURN concat_ws('|', flag, day, at, short, whole); END $$;
SELECT converts(id) FROM parcel WHERE id % 499 = 0 ORDER BY id;

-- Loops.
CREATE FUNCTION steps_to_one(n bigint) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE steps int := 0;
BEGIN
    WHILE n <> 1 LOOP n := CASE WHEN n % 2 = 0 THEN n / 2 ELSE 3 * n + 1 END; steps := steps + 1; END LOOP;
    RETURN steps;
END $$;
SELECT max(steps_to_one(id)), sum(steps_to_one(id)) FROM parcel;
-- It would never return for the rows of the other branch.
SELECT sum(CASE WHEN id % 10 > 0 THEN steps_to_one(id % 10) WHEN id < 0 THEN steps_to_one(0 * length(zone)) END) FROM parcel;
SELECT sum(steps_to_one(right(zone, 1)::int)) FROM parcel WHERE zone <> 'z0';
SELECT count(*) FROM parcel WHERE zone <> 'z0' AND steps_to_one(right(zone, 1)::int) > 1;
CREATE FUNCTION check_digit(code text) RETURNS int LANGUAGE plpgsql STRICT AS $$
DECLARE total int := 0; digit int;
BEGIN
    FOR i IN REVERSE length(code) .. 1 LOOP
        CONTINUE WHEN substr(code, i, 1) !~ '[0-9]';
        digit := substr(code, i, 1);
        IF (length(code) - i) % 2 = 0 THEN digit := digit * 2 % 10 + digit / 5; END IF;
        total := total + digit;
    END LOOP;
    RETURN (10 - total % 10) % 10;
END $$;
SELECT check_digit(code), count(*) FROM parcel GROUP BY 1 ORDER BY 1;
CREATE FUNCTION nested_loops(n int, sizes int[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE seen text := ''; size int;
BEGIN
    <<outer_loop>> LOOP
        FOR i IN 1 .. n % 6 BY 2 LOOP
            DECLARE fresh int; BEGIN seen := seen || coalesce(fresh, i); fresh := 9; END;
            EXIT outer_loop WHEN i > 3;
            i := i + 10;
        END LOOP;
        seen := seen || found;
        FOREACH size IN ARRAY sizes LOOP seen := seen || coalesce(size, -1); END LOOP;
        EXIT;
    END LOOP;
    RETURN seen || found;
END $$;
SELECT nested_loops(id, sizes), count(*) FROM parcel GROUP BY 1 ORDER BY 1;
CREATE FUNCTION to_the_limit(n int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE total bigint := 0; BEGIN FOR i IN 2147483647 - n % 3 .. 2147483647 LOOP total := total + i; END LOOP; RETURN total; END $$;
SELECT sum(to_the_limit(id)) FROM parcel;
SELECT sum(to_the_limit(nullif(id, 5))) FROM parcel;

-- Handlers see the variables as they were at the error.
CREATE FUNCTION as_int(code text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE stage int := 1; n int;
BEGIN
    BEGIN
        n := code; stage := 2;
        n := 100 / (n % 3); stage := 3;
        IF n = 50 THEN RAISE EXCEPTION '% is 50%% of %', n, code > '5' USING ERRCODE = '22023'; END IF;
    EXCEPTION WHEN division_by_zero THEN n := stage / (length(code) % 2);
              WHEN numeric_value_out_of_range THEN RETURN 'too large';
    END;
    RETURN concat(stage, ' ', n);
EXCEPTION WHEN invalid_text_representation THEN RETURN SQLSTATE;
          WHEN OTHERS THEN RETURN stage || ' ' || SQLERRM;
END $$;
SELECT as_int(code), count(*) FROM parcel GROUP BY 1 ORDER BY 1;
CREATE FUNCTION bad_result(code text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN code; EXCEPTION WHEN OTHERS THEN RETURN -1; END';
SELECT max(bad_result(code)) FROM parcel WHERE id % 7 = 0;

-- Errors are raised for the rows that come to them, and for no others.
CREATE FUNCTION fussy(n int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE unused int; needed int NOT NULL := 0;
BEGIN
    IF n = 1 THEN unused := 1 / (n - 1); END IF;
    IF n = 2 THEN RAISE 'no %', n USING DETAIL = 'detail', HINT = 'hint'; END IF;
    ASSERT n <> 3, 'three';
    needed := nullif(n, 4);
    CASE WHEN n <> 5 THEN NULL; END CASE;
    IF n = 6 THEN RAISE unique_violation; END IF;
    IF n <> 7 THEN RETURN n; END IF;
END $$;
SELECT sum(fussy(id)) FROM parcel WHERE id > 7;
SELECT fussy(id) FROM parcel WHERE id = 1;
SELECT fussy(id) FROM parcel WHERE id = 2;
SELECT fussy(id) FROM parcel WHERE id = 3;
SELECT fussy(id) FROM parcel WHERE id = 4;
SELECT fussy(id) FROM parcel WHERE id = 5;
SELECT fussy(id) FROM parcel WHERE id = 6;
SELECT fussy(id) FROM parcel WHERE id = 7;
SELECT count(*) FROM (SELECT fussy(id) FROM parcel WHERE id = 2) t;
SELECT sum((SELECT fussy(q.id) FROM parcel q WHERE q.id = p.id + 7)) FROM parcel p;
CREATE FUNCTION half_written(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN IF n < 0 THEN RETURN not_yet_written(n); END IF; RETURN n; END';
SELECT sum(half_written(id)) FROM parcel WHERE id < 20;
SELECT sum(half_written(-id)) FROM parcel WHERE id < 20;

-- Queries.
CREATE FUNCTION charge(kilos numeric, wanted text, day date) RETURNS numeric LANGUAGE plpgsql STABLE AS $$
DECLARE found_rate tariff.rate%TYPE;
BEGIN
    IF kilos IS NULL THEN RETURN 0; END IF;
    SELECT rate INTO found_rate FROM tariff WHERE zone = wanted AND since <= day ORDER BY since DESC LIMIT 1;
    IF NOT FOUND THEN RETURN postage(kilos); END IF;
    RETURN round(kilos * found_rate, 2);
END $$;
SELECT zone, sum(charge(kilos, zone, sent)), count(*) FILTER (WHERE charge(kilos, 'z1', sent + 1) > 50) FROM parcel GROUP BY 1 ORDER BY 1;
SELECT zone, charge(sum(kilos), zone, max(sent)) FROM parcel GROUP BY 1 ORDER BY 1;
SELECT upper(zone), charge(9, lower(upper(zone)), '2026-02-01') FROM parcel GROUP BY upper(zone) ORDER BY 1;
SELECT sum(charge(kilos, (SELECT min(z.parent) FROM zone z WHERE z.zone = p.zone), sent)) FROM parcel p;
-- expect: 0A000
SELECT sum(charge(kilos, zone, sent + (3 * random())::int)) FROM parcel;
SELECT charge(kilos, zone, sent) > 9, count(*) FROM parcel GROUP BY 1 ORDER BY 1;
CREATE FUNCTION lineage(name text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE own record; above zone%ROWTYPE;
BEGIN
    name := lower(name);
    SELECT * INTO own FROM zone z WHERE z.zone = name ORDER BY surcharge;
    IF own.parent IS NULL THEN RETURN 'root ' || found; END IF;
    SELECT * INTO above FROM zone z WHERE z.zone = own.parent;
    PERFORM 1 FROM tariff t WHERE t.zone = above.parent;
    RETURN concat_ws(' ', own.zone, own.surcharge, above.zone, above.surcharge, found, (SELECT count(*) FROM tariff t WHERE t.zone < name));
END $$;
SELECT lineage(upper(zone)), count(*) FROM parcel GROUP BY 1 ORDER BY 1;
CREATE FUNCTION only_parent(name text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE result text := 'unset';
BEGIN
    SELECT parent INTO STRICT result FROM zone z WHERE z.zone = name;
    RETURN result;
EXCEPTION WHEN no_data_found THEN RETURN 'none'; WHEN too_many_rows THEN RETURN 'many';
END $$;
SELECT zone, only_parent(zone), count(*) FROM parcel GROUP BY 1, 2 ORDER BY 1;
CREATE FUNCTION guarded_share(name text) RETURNS int LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF name = 'z0' OR NOT EXISTS (SELECT FROM zone z WHERE z.zone = name) THEN RETURN -1; END IF;
    RETURN (SELECT sum(12 / divisor) FROM tariff WHERE zone = name);
END $$;
SELECT zone, sum(guarded_share(zone)) FROM parcel GROUP BY 1 ORDER BY 1;
CREATE FUNCTION parent_of(name text) RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT parent FROM zone z WHERE z.zone = name); END';
SELECT count(parent_of(parent_of(zone))) FROM parcel WHERE zone <> 'z2';
SELECT count(parent_of(zone)) FROM parcel;
CREATE FUNCTION twice_removed(name text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN IF name = 'z2' THEN RETURN 'unsure'; END IF; RETURN parent_of(parent_of(name)); END $$;
SELECT twice_removed(zone), count(*) FROM parcel GROUP BY 1 ORDER BY 1;

-- Writes, views and constraints.
CREATE TABLE invoice (id int, amount numeric CHECK (postage(amount) < 40), digit int) DISTRIBUTED BY (id);
INSERT INTO invoice SELECT id, charge(kilos, zone, sent), check_digit(code) FROM parcel WHERE kilos < 10;
INSERT INTO invoice SELECT id, 100 FROM parcel WHERE id = 1;
UPDATE invoice SET digit = steps_to_one(id), amount = charge(1, 'z' || id % 5, '2026-02-01') WHERE postage(amount) > 5;
DELETE FROM invoice WHERE only_parent('z' || digit) = 'many';
CREATE VIEW billed AS SELECT id, postage(amount) AS due, lineage('z' || digit) AS line FROM invoice;
SELECT count(*), sum(due), count(DISTINCT line) FROM billed;
CREATE OR REPLACE FUNCTION postage(kilos numeric) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
SELECT sum(due) FROM billed;
