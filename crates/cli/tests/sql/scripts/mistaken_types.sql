-- A name that is read as a type's, and is none.
CREATE TABLE fares (id int, amount int) DISTRIBUTED BY (id);
SELECT fares.amount 'x' FROM fares;
SELECT amount::nowhere.cents FROM fares;
SELECT amount::nowhere.cents[] FROM fares;
SELECT amount::public.cents FROM fares;
SELECT amount::pg_catalog.cents FROM fares;
SELECT amount::information_schema.cents FROM fares;
CREATE TABLE prices (amount nowhere.cents);
DROP FUNCTION IF EXISTS price(nowhere.cents);
DO $$ DECLARE amount nowhere.cents; BEGIN END $$;
-- The operator before a parameter is missing.
PREPARE dear (int) AS SELECT id FROM fares WHERE amount $1;
PREPARE dear (int) AS SELECT id FROM fares WHERE fares.amount $1;
PREPARE dear (int) AS SELECT id FROM fares WHERE amount > $1::cents;
PREPARE dear (int) AS SELECT id FROM fares WHERE amount > CAST($1 AS cents);
-- A dot within quotes follows no schema.
SELECT 1::"nowhere.cents";
SELECT 1::pg_catalog."nowhere.cents"[];
CREATE TABLE prices (amount "nowhere.cents");
DO $$ DECLARE amount "nowhere.cents"; BEGIN END $$;
-- But one outside them does.
SELECT 1::nowhere."in.cents";
SELECT 1::"no.where".cents;
SELECT 1::public."in.cents";
CREATE TABLE prices (amount nowhere."in.cents"[]);
