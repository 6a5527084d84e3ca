-- A generated column is computed from its row whenever that is written, by whatever statement.
CREATE TABLE line (id integer PRIMARY KEY, total numeric(9, 2) GENERATED ALWAYS AS (price * amount) STORED CHECK (total < 1000),
    price numeric(7, 3), amount integer DEFAULT 1, note text, slug text GENERATED ALWAYS AS (lower(note)) STORED UNIQUE);
CREATE TABLE wrong (a integer, b integer GENERATED ALWAYS AS (b + 1) STORED);
CREATE TABLE wrong (a integer GENERATED ALWAYS AS (1) STORED, b integer GENERATED ALWAYS AS (a) STORED);
CREATE TABLE wrong (a integer, b float8 GENERATED ALWAYS AS (random()) STORED);
CREATE TABLE wrong (a integer, b date GENERATED ALWAYS AS (current_date) STORED);
CREATE TABLE wrong (a timestamptz, b date GENERATED ALWAYS AS (a::date) STORED);
CREATE TABLE wrong (a integer, b text GENERATED ALWAYS AS (current_user) STORED);
CREATE TABLE wrong (a integer, b integer GENERATED ALWAYS AS ((SELECT 1)) STORED);
CREATE TABLE wrong (a integer, b integer DEFAULT 1 GENERATED ALWAYS AS (a) STORED);
CREATE TABLE wrong (a integer, b integer GENERATED ALWAYS AS (a) STORED) PARTITION BY RANGE (b);
CREATE TABLE wrong (a integer, b integer GENERATED ALWAYS AS (a) STORED REFERENCES line ON DELETE SET NULL);

INSERT INTO line (id, price, amount, note) VALUES (1, 1.005, 3, 'One'), (2, 2, NULL, NULL) RETURNING *;
INSERT INTO line VALUES (3, DEFAULT, 5, DEFAULT, 'Three', DEFAULT);
INSERT INTO line (id, price) SELECT n, n FROM generate_series(4, 6) n;
INSERT INTO line (id, total) VALUES (7, 1);
INSERT INTO line (id, total) OVERRIDING SYSTEM VALUE SELECT 7, 1;
INSERT INTO line (id, price) VALUES (7, 1000);
INSERT INTO line (id, note) VALUES (7, 'ONE');
UPDATE line SET amount = 2 WHERE id < 3 RETURNING id, total;
UPDATE line SET total = 1;
UPDATE line SET total = NULL;
UPDATE line SET total = DEFAULT, id = id + 10 WHERE id = 6;
UPDATE line SET note = 'oNe' WHERE id = 2;
INSERT INTO line (id, price, note) VALUES (8, 7, 'THREE'), (9, 9, 'Nine') ON CONFLICT (slug) DO UPDATE SET price = excluded.total + line.total;
INSERT INTO line (id, note) VALUES (10, 'NINE') ON CONFLICT DO NOTHING;
MERGE INTO line USING (VALUES (1, 4), (4, 5), (11, 6)) v(id, amount) ON line.id = v.id
    WHEN MATCHED AND v.id = 1 THEN UPDATE SET amount = v.amount WHEN MATCHED THEN UPDATE SET note = 'Four'
    WHEN NOT MATCHED THEN INSERT (id, price, amount) VALUES (v.id, 2, v.amount);
SELECT * FROM line ORDER BY id;

CREATE FUNCTION with_tax(net numeric) RETURNS numeric LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN net * 1.2; END $$;
ALTER TABLE line ADD COLUMN gross numeric(9, 2) GENERATED ALWAYS AS (with_tax(price)) STORED;
ALTER TABLE line ADD COLUMN needed integer NOT NULL GENERATED ALWAYS AS (length(note)) STORED;
ALTER TABLE line ALTER total SET DEFAULT 1;
ALTER TABLE line RENAME price TO rate;
UPDATE line SET rate = rate + 1 WHERE id = 5;
CREATE TABLE twin (extra integer, LIKE line INCLUDING GENERATED);
CREATE TABLE plain (LIKE line INCLUDING DEFAULTS);
INSERT INTO twin (id, rate, amount) VALUES (1, 2, 3) RETURNING *;
INSERT INTO plain (id, rate, amount) VALUES (1, 2, 3) RETURNING *;
DROP FUNCTION with_tax;
ALTER TABLE twin DROP COLUMN amount CASCADE;
ALTER TABLE twin ALTER slug DROP EXPRESSION;
ALTER TABLE twin ALTER slug DROP EXPRESSION;
UPDATE twin SET slug = 'own', note = 'Other' RETURNING *;
SELECT * FROM line ORDER BY id;
SELECT attname, attgenerated, atthasdef FROM pg_attribute WHERE attrelid = 'line'::regclass AND attnum > 0 ORDER BY attnum;
SELECT column_name::text, is_generated::text, column_default::text FROM information_schema.columns
    WHERE table_schema = current_schema AND table_name = 'line' ORDER BY ordinal_position;

CREATE TABLE leg (day date, id integer, twice integer GENERATED ALWAYS AS (id * 2) STORED) PARTITION BY RANGE (day);
CREATE TABLE leg_old PARTITION OF leg FOR VALUES FROM (MINVALUE) TO ('2025-01-01');
CREATE TABLE leg_new (id integer, day date, twice integer GENERATED ALWAYS AS (id * 2) STORED);
CREATE TABLE leg_odd (day date, id integer, twice integer);
INSERT INTO leg_new VALUES (1, '2025-02-02');
ALTER TABLE leg ATTACH PARTITION leg_odd DEFAULT;
ALTER TABLE leg ATTACH PARTITION leg_new DEFAULT;
INSERT INTO leg VALUES ('2024-01-01', 2);
INSERT INTO leg_new VALUES (3, '2025-03-03');
UPDATE leg SET id = id + 10, day = day + 400;
SELECT * FROM leg_new ORDER BY id;

CREATE TABLE depot (id integer PRIMARY KEY);
CREATE TABLE dock (name text, depot integer REFERENCES depot ON UPDATE CASCADE, label text GENERATED ALWAYS AS (name || depot::text) STORED);
INSERT INTO depot VALUES (1);
INSERT INTO dock VALUES ('a', 1);
UPDATE depot SET id = 2;
TABLE dock;
