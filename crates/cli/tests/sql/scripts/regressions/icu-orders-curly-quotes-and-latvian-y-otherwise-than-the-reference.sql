-- Ledgerline has the order of CLDR 49. PostgreSQL gives these answers with ICU 78, and others with the reference's ICU 72.
-- A library that changes them changes the order of stored texts.
CREATE TABLE person (name text COLLATE "en-x-icu", latvian text COLLATE "lv-x-icu");
INSERT INTO person VALUES ('O''Neil', 'Iz'), ('O''Brien', 'Ja'), ('Oakes', 'Za'), ('O’Brien', 'Ya');
-- expect: true
SELECT array_agg(name ORDER BY name) = ARRAY['O''Brien', 'O’Brien', 'O''Neil', 'Oakes'] FROM person;
-- expect: true
SELECT array_agg(latvian ORDER BY latvian) = ARRAY['Iz', 'Ya', 'Ja', 'Za'] FROM person;
