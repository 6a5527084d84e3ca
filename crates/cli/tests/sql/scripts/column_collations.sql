-- A column keeps its collation, and gives it to whatever is made of it.
CREATE TABLE person (id int PRIMARY KEY, plain text, ascii text COLLATE "C", german text COLLATE "de-x-icu", swedish varchar(20) COLLATE "sv-SE-x-icu");
INSERT INTO person SELECT row_number() OVER (ORDER BY n), n, n, n, n FROM unnest('{Åsa,Zorn,anna,Ärla,Öberg,Olsen,Weiß,chaim,Hus,Adam}'::text[]) n;
SELECT plain FROM person ORDER BY plain;
SELECT german FROM person ORDER BY german;
SELECT swedish FROM person ORDER BY 1 DESC LIMIT 4;
SELECT plain FROM person ORDER BY plain COLLATE "cs-x-icu";
SELECT lower(plain), lower(ascii), upper(german), lower(ascii || plain), german ILIKE 'ä%', ascii ILIKE 'ä%', swedish ~* '^[åö]\w+' FROM person ORDER BY id;
SELECT min(german), max(german), min(swedish), max(swedish), string_agg(swedish, ' ' ORDER BY swedish), max(greatest(german, 'b')) FROM person;
SELECT id FROM person WHERE german BETWEEN 'a' AND 'b' AND swedish < 'z' ORDER BY id;
SELECT id, rank() OVER (ORDER BY swedish), lower(first_value(ascii) OVER (ORDER BY german)) FROM person ORDER BY id;
SELECT a.id, b.id FROM person a JOIN person b ON a.german = b.plain ORDER BY 1;
SELECT g FROM (SELECT DISTINCT german AS g FROM person UNION ALL SELECT 'b') q ORDER BY g;
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY swedish) FROM person;
SELECT id, 'ÄRLA' ILIKE ANY (ARRAY[lower(plain) COLLATE "C"]), 'ärla' ILIKE ANY (SELECT ascii FROM person) FROM person ORDER BY id;
-- expect: 0A000
SELECT german < swedish FROM person;
-- Copies and views keep them.
CREATE TABLE copied AS SELECT id, german, ascii || '!' AS ascii, german COLLATE "default" AS plain FROM person;
CREATE TABLE alike (LIKE person);
CREATE VIEW shown AS SELECT id, swedish, lower(ascii) AS ascii FROM person;
CREATE MATERIALIZED VIEW kept AS SELECT swedish FROM shown;
SELECT table_name, column_name, collation_name FROM information_schema.columns WHERE table_schema = current_schema ORDER BY 1, 2;
SELECT attname, collname FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation WHERE attrelid = 'kept'::regclass;
SELECT german, lower(ascii), lower(plain) FROM copied ORDER BY german;
SELECT swedish, upper(ascii) FROM shown ORDER BY swedish;
SELECT swedish FROM kept ORDER BY swedish;
CREATE OR REPLACE VIEW shown AS SELECT id, swedish COLLATE "C", lower(ascii) AS ascii FROM person;
-- A write reads a new row by its table's collations, and not by those of its source.
CREATE TABLE early (id int PRIMARY KEY, name text COLLATE "de-x-icu" CHECK (name < 'b'), code text COLLATE "C" CHECK (code = lower(code)), other text);
INSERT INTO early VALUES (1, 'Ärla', 'Ä', 'Ä') RETURNING name < 'b', lower(code), lower(other);
INSERT INTO early VALUES (2, 'Zorn', 'z');
INSERT INTO early SELECT 3, swedish, plain, ascii FROM person WHERE plain = 'Åsa' AND false RETURNING lower(other);
INSERT INTO early SELECT 3, swedish, 'Å', ascii FROM person WHERE plain = 'Åsa' RETURNING name < 'b', lower(other);
UPDATE early SET name = 'Ádám', code = 'Ö' WHERE id = 1 RETURNING name < 'b', lower(code);
INSERT INTO early VALUES (1, 'Äb', 'Ü') ON CONFLICT (id) DO UPDATE SET other = lower(excluded.code) WHERE excluded.name < 'b' RETURNING other;
MERGE INTO early USING person ON early.id = person.id WHEN MATCHED AND name < 'b' THEN UPDATE SET other = lower(code) || lower(plain)
WHEN NOT MATCHED AND german < 'b' THEN INSERT VALUES (person.id, german, lower(ascii), lower(ascii));
SELECT * FROM early ORDER BY name, id;
ALTER TABLE early ALTER name TYPE text COLLATE "sv-x-icu";
ALTER TABLE early ALTER other TYPE text COLLATE "C";
ALTER TABLE early ADD extra text COLLATE "C" DEFAULT 'Ä';
SELECT id, upper(other), lower(extra) FROM early ORDER BY id;
-- A function's body has the collation of its arguments, also where it runs on the segments.
CREATE FUNCTION ranked(name text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE before bigint; shown text := lower(name);
BEGIN
    SELECT count(*) INTO before FROM person WHERE plain < name;
    IF shown < 'b' THEN shown := upper(shown); END IF;
    RETURN shown || before;
END $$;
SELECT ranked(plain), ranked(ascii), ranked(german), ranked(swedish) FROM person ORDER BY id;
CREATE FUNCTION first_of() RETURNS text LANGUAGE plpgsql AS $$
DECLARE one person; own person.ascii%TYPE := 'Ä';
BEGIN
    SELECT * INTO one FROM person WHERE plain = 'Ärla';
    RETURN lower(one.ascii) || lower(own) || (one.german < 'b');
END $$;
SELECT first_of();
CREATE TABLE listed (name text COLLATE "de-x-icu") PARTITION BY LIST (name);
CREATE TABLE unlike (name text);
ALTER TABLE listed ATTACH PARTITION unlike FOR VALUES IN ('a');
-- expect: 0A000
CREATE TABLE ranged (name text COLLATE "de-x-icu") PARTITION BY RANGE (name);
-- Each language orders these as PostgreSQL's does.
CREATE TABLE word AS SELECT unnest('{a,A,å,ä,æ,aa,az,b,c,č,ch,cs,cz,ć,d,dž,ð,e,é,ę,h,i,í,j,y,l,ł,ll,n,ñ,nz,o,ö,ø,õ,ő,s,š,ß,ș,sz,t,þ,u,ü,v,w,z,ž,ż,côte,coté,я,ґ,г,і,й,1,_,đ}'::text[]) AS w;
CREATE FUNCTION ordered(name text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE result text;
BEGIN
    EXECUTE format('SELECT string_agg(w, '' '' ORDER BY w COLLATE %I) FROM word', name || '-x-icu') INTO result;
    RETURN result;
END $$;
CREATE TABLE orders (name text, words text);
DO $$ DECLARE name text; BEGIN
    FOREACH name IN ARRAY '{und,bg,cs,da,de,en-US,es,et,fi,fr,fr-CA,hr,hu,is,it,lv,nb,nl,pl,pt-BR,ro,ru,sk,sl,sv,uk,vi}'::text[] LOOP
        INSERT INTO orders VALUES (name, ordered(name));
    END LOOP;
END $$;
SELECT * FROM orders ORDER BY name;
-- A row that is made of JSON has its table's collations.
CREATE TABLE label (ascii text COLLATE "C", german text COLLATE "de-x-icu");
CREATE TABLE labelled AS SELECT lower(ascii) AS ascii, german < 'b' AS is_early FROM jsonb_populate_record(NULL::label, '{"ascii": "Ä", "german": "Ä"}');
SELECT * FROM labelled;
