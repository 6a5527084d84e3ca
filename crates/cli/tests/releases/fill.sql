-- What scripts/make-release-folder puts in a release's data folder. Add to it whenever something new is stored.
CREATE ROLE readers;
CREATE ROLE alice LOGIN CONNECTION LIMIT 5 PASSWORD 'not_a_secret' VALID UNTIL '2999-01-01 00:00+00';
GRANT readers TO alice WITH ADMIN OPTION;
ALTER ROLE alice SET statement_timeout = '5min';
CREATE SCHEMA books;
GRANT USAGE ON SCHEMA books TO readers;
ALTER DEFAULT PRIVILEGES IN SCHEMA books GRANT SELECT ON TABLES TO readers;

-- Enough commits for a Raft snapshot, and enough bytes for a checkpoint in each segment's log.
CREATE TABLE counter (n int) DISTRIBUTED RANDOMLY;
CREATE TABLE filler (words text) DISTRIBUTED REPLICATED;

CREATE TABLE every_type (
    id int, a bool, b smallint, c bigint, d real, e double precision, f numeric(12, 2), g numeric(38, 10), h numeric,
    i text, j varchar(8), k char(4), l date, m time, n timestamp(3), o timestamptz, p interval, q uuid, r bytea,
    s oid, t name, u "char", v json, w int[], x text[]
) DISTRIBUTED BY (id);
INSERT INTO every_type VALUES
    (1, true, -32768, 9223372036854775807, 1.5, '-Infinity', -1234567890.12, 1234567890123456789012345678.0123456789, 1.500,
     'grüße', 'short', 'ab', '2024-02-29', '23:59:59.999999', '1999-12-31 23:59:59.123', '2024-06-01 12:00+02',
     '1 year 2 days 3 seconds', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '\x00ff', 4000000000, 'a_name', 'c', '{"k": [1]}',
     '{1,NULL,3}', '{"a b",""}');
INSERT INTO every_type (id) VALUES (2);

-- Its key has every layout, so a change to the hash of any would move its rows.
CREATE TABLE keys AS
SELECT n, n % 2 = 0 AS a, n::smallint AS b, n * 10000000000 AS c, (n / 4.0)::real AS d, (n / 8.0)::float8 AS e,
    (n / 4.0)::numeric(12, 2) AS f, (n / 4.0)::numeric(38, 10) AS g, n * 0.125 AS h, 'key ' || n AS i, n::text::char(4) AS k,
    date '2024-01-01' + n AS l, timestamp '2024-01-01' + n * interval '1 hour' AS m, n * interval '25 hours' AS p,
    md5(n::text)::uuid AS q, n::text::bytea AS r
FROM generate_series(1, 50) n
DISTRIBUTED BY (n, a, b, c, d, e, f, g, h, i, k, l, m, p, q, r);

-- Files of many blocks, with dictionaries, FSST symbols, sketches and deletes.
CREATE TABLE books.entries (
    id bigint NOT NULL, account text, memo text, amount numeric(12, 2) CONSTRAINT is_positive CHECK (amount > 0),
    booked date DEFAULT date '2025-01-01' + 1, obsolete int
) DISTRIBUTED BY (id);
INSERT INTO books.entries
SELECT n, 'account ' || n % 7, 'invoice number ' || n || ' of the month', n % 1000 + 0.25, date '2024-01-01' + n / 1000, n
FROM generate_series(1, 40000) n;
DELETE FROM books.entries WHERE id % 10 = 0;
ALTER TABLE books.entries DROP COLUMN obsolete;
ALTER TABLE books.entries ADD COLUMN currency text DEFAULT 'EUR';

CREATE TABLE books.accounts (name text, owner text) DISTRIBUTED REPLICATED;
INSERT INTO books.accounts SELECT 'account ' || n, 'owner ' || n % 2 FROM generate_series(0, 6) n;
CREATE VIEW books.totals AS
SELECT a.owner, count(*) AS entries, sum(e.amount) FILTER (WHERE e.booked > '2024-01-10') AS late
FROM books.entries e JOIN books.accounts a ON a.name = e.account GROUP BY 1;
COMMENT ON TABLE books.entries IS 'The journal';
COMMENT ON COLUMN books.entries.amount IS 'Always positive';

SELECT 'INSERT INTO filler SELECT md5(n::text) FROM generate_series(1, 2000) n' FROM generate_series(1, 130) \gexec
DROP TABLE filler;
SELECT format('INSERT INTO counter VALUES (%s)', n) FROM generate_series(1, 1100) n \gexec

-- These come after the snapshot and the checkpoints, so they are replayed from the logs.
UPDATE books.entries SET amount = amount + 1, currency = 'USD' WHERE id % 1000 = 1;
DELETE FROM counter WHERE n <= 10;
ALTER TABLE books.accounts RENAME COLUMN owner TO holder;
CREATE TABLE late (n int DEFAULT 7 CHECK (n < 10));
INSERT INTO late DEFAULT VALUES;
CREATE VIEW late_view AS SELECT n + 1 AS successor FROM late;
GRANT INSERT ON late TO alice;
COMMENT ON VIEW late_view IS 'Made last';

-- What format version 2 added.
CREATE SCHEMA freight;
CREATE TABLE freight.shipper (id serial PRIMARY KEY, name text NOT NULL, terms jsonb, ticket int GENERATED ALWAYS AS IDENTITY);
INSERT INTO freight.shipper (name, terms) SELECT 'shipper ' || n, jsonb_build_object('days', n) FROM generate_series(1, 20) n;
CREATE TABLE freight.charge (
    day int, shipper int REFERENCES freight.shipper, kilos int, price int, memo text
) DISTRIBUTED BY (day) PARTITION BY RANGE (day);
CREATE TABLE freight.early PARTITION OF freight.charge FOR VALUES FROM (0) TO (10);
CREATE TABLE freight.attached (LIKE freight.charge, CONSTRAINT is_paid CHECK (price > 0)) DISTRIBUTED BY (day);
COMMENT ON CONSTRAINT is_paid ON freight.attached IS 'Forgotten when it is attached';
ALTER TABLE freight.charge ATTACH PARTITION freight.attached FOR VALUES FROM (10) TO (20);
CREATE INDEX by_memo ON freight.charge (memo);
INSERT INTO freight.charge SELECT n % 20, n % 20 + 1, 7, 100, 'consignment ' || n FROM generate_series(1, 60000) n;
UPDATE freight.charge SET kilos = 8 WHERE shipper <= 15;
CREATE TABLE freight.sorted AS SELECT 1000 - n AS n FROM generate_series(1, 1000) n;
CREATE INDEX in_order ON freight.sorted (n);
CLUSTER freight.sorted USING in_order;
CREATE EXTERNAL TABLE freight.inbox (n int) LOCATION ('inbox/*.csv') FORMAT 'CSV' LOG ERRORS SEGMENT REJECT LIMIT 5;
CREATE FUNCTION freight.doubled(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 2 * n; END';

-- Definitions that take fields of rows, and one that relies on a key.
CREATE TABLE freight.rate (kilos int, price int);
INSERT INTO freight.rate VALUES (7, 100);
CREATE FUNCTION freight.usual_rate() RETURNS freight.rate LANGUAGE sql IMMUTABLE AS 'SELECT 7, 100';
CREATE VIEW freight.prices AS SELECT (r).price, freight.doubled((r).kilos) AS doubled FROM freight.rate r;
CREATE VIEW freight.expanded AS SELECT (r).* FROM freight.rate r;
CREATE VIEW freight.usual_price AS SELECT (u).price FROM freight.usual_rate() u;
CREATE MATERIALIZED VIEW freight.kept_prices AS SELECT (r).price FROM freight.rate r;
CREATE VIEW freight.early_prices AS SELECT DISTINCT (e).price FROM freight.early e;
CREATE VIEW freight.names AS SELECT id, name FROM freight.shipper GROUP BY id;

-- What format version 3 added.
CREATE TABLE freight.staged (price int CONSTRAINT is_priced CHECK (price > 0), memo text, kilos int, shipper int, day int) DISTRIBUTED BY (day);
INSERT INTO freight.staged VALUES (200, 'staged', 9, 1, 25);
ALTER TABLE freight.charge ATTACH PARTITION freight.staged FOR VALUES FROM (20) TO (30);
CREATE TABLE freight.share (shipper int, part numeric CHECK (part > 0) NO INHERIT);
ALTER TABLE freight.share ADD FOREIGN KEY (shipper) REFERENCES freight.shipper ON DELETE SET NULL (shipper) NOT VALID;
INSERT INTO freight.share SELECT n, (n / 7.0) * (n / 11.0) * (n / 13.0) FROM generate_series(1, 20) n;
CREATE WRITABLE EXTERNAL TABLE freight.outbox (n int) LOCATION ('outbox') FORMAT 'CSV';

-- What format version 4 added.
CREATE DATABASE sales OWNER alice;
CREATE RESOURCE GROUP adhoc WITH (CPU_WEIGHT = 50, CONCURRENCY = 10, STATEMENT_TIMEOUT = '20min');
CREATE ROLE bob BYPASSRLS RESOURCE GROUP adhoc;
CREATE TABLE freight.parcel (
    id bigint PRIMARY KEY, label bigint UNIQUE, shipper int REFERENCES freight.shipper ON DELETE CASCADE DEFERRABLE,
    depot int UNIQUE NOT ENFORCED, booked date, note text CHECK (TRIM(note) <> '')
) DISTRIBUTED BY (id);
INSERT INTO freight.parcel
SELECT n, n * 7919 % 50021, n % 20 + 1, CASE WHEN n % 100 = 0 THEN n ELSE 1 END, date '2024-01-01' + n / 5000, 'ok'
FROM generate_series(1, 50000) n;
ALTER TABLE freight.parcel ENABLE ROW LEVEL SECURITY;
CREATE POLICY first_shippers ON freight.parcel TO readers USING (shipper IN (SELECT id FROM freight.shipper WHERE id < 3));
GRANT SELECT (id, shipper) ON freight.parcel TO readers;
CREATE VIEW freight.few_parcels WITH (security_barrier) AS SELECT id FROM freight.parcel WHERE id < 3;
SELECT ledgerline.keep_snapshot('released') \g /dev/null
DELETE FROM freight.parcel WHERE id % 2 = 0;
CREATE TABLE freight.twin CLONE freight.parcel FOR SYSTEM_TIME AS OF 'released';

-- What format version 5 added.
CREATE INDEX by_day ON freight.twin USING brin (booked);
CREATE ROLE carol CREATEROLE;
SET ROLE carol;
CREATE ROLE dave;
RESET ROLE;

-- What format version 6 added.
CREATE SCHEMA yard;
CREATE DATABASE nordic LOCALE_PROVIDER icu ICU_LOCALE 'sv';
CREATE DATABASE plain LOCALE 'C';
CREATE TABLE yard.town (name text COLLATE "sv-x-icu" PRIMARY KEY, code text COLLATE "C", motto text) DISTRIBUTED BY (name);
INSERT INTO yard.town SELECT name, name, name FROM unnest('{Ängelholm, Åre, Zinkgruvan, arboga, Örebro}'::text[]) name;
CREATE DOMAIN yard.grams AS int NOT NULL DEFAULT 500 CHECK (VALUE > 0);
CREATE TYPE yard.stage AS ENUM ('packed', 'delivered');
CREATE TYPE yard.span AS (lightest int, heaviest int);
CREATE TABLE yard.crate (
    label text, weight yard.grams, stage yard.stage, kilos numeric GENERATED ALWAYS AS (weight / 1000.0) STORED
) DISTRIBUTED BY (stage);
CREATE UNIQUE INDEX one_open ON yard.crate (label) WHERE stage < 'delivered';
INSERT INTO yard.crate SELECT 'crate ' || n % 500, n, CASE WHEN n <= 400 THEN 'packed' ELSE 'delivered' END::yard.stage FROM generate_series(1, 3000) n;
ALTER TYPE yard.stage ADD VALUE 'shipped' BEFORE 'delivered';
UPDATE yard.crate SET stage = 'shipped' WHERE weight <= 100;
CREATE FUNCTION yard.weights(above yard.grams) RETURNS yard.span LANGUAGE sql STABLE
    AS 'SELECT min(weight), max(weight) FROM yard.crate WHERE weight > above';
GRANT HISTORY ON freight.few_parcels TO readers;
CREATE EXTERNAL TABLE yard.lake (n int) LOCATION ('lake/metadata/1.metadata.json') FORMAT 'iceberg';
CREATE TABLE yard.landed (n int);
COPY yard.landed FROM 'landed.csv' (FORMAT csv, FILE_LOG 'yard.landed_files');

-- Footers by column, and a patch of each such file. Forced encodings include dictionaries that are compressed by tokens.
SELECT format('CREATE TABLE yard.wide AS SELECT n AS id, %s, %s FROM generate_series(1, 60000) n DISTRIBUTED BY (id)',
    $$'Lagerhalle am Güterbahnhof, Tor ' || n % 3000 || ', Regal ' || n % 3000 * 7 AS address$$,
    string_agg(format($$'column %s, value ' || n / 2000 AS c%s$$, c, c), ', ' ORDER BY c))
FROM generate_series(1, 100) c \gexec
UPDATE yard.wide SET c7 = 'patched' WHERE id % 4 > 0;
SET ledgerline.force_encodings = on;
CREATE TABLE yard.forced AS SELECT id, address, address || '.' AS dotted, c1, c7 FROM yard.wide WHERE id <= 20000 DISTRIBUTED BY (id);
RESET ledgerline.force_encodings;

-- A subscription that has copied a table, and then applied a transaction.
\set home 'host=' :HOST ' port=' :PORT ' user=' :USER ' dbname=' :DBNAME
CREATE TABLE invoice (id int PRIMARY KEY, cents int);
\connect :publisher
CREATE TABLE invoice (id int PRIMARY KEY, cents int);
INSERT INTO invoice SELECT n, n FROM generate_series(1, 100) n;
CREATE PUBLICATION billing FOR TABLE invoice;
\connect :home
CREATE SUBSCRIPTION ops CONNECTION :'publisher' PUBLICATION billing;
DO 'BEGIN WHILE NOT EXISTS (TABLE invoice) LOOP PERFORM pg_sleep(0.1); COMMIT; END LOOP; END';
\connect :publisher
UPDATE invoice SET cents = 0 WHERE id <= 10;
\connect :home
DO 'BEGIN WHILE (SELECT min(cents) FROM invoice) > 0 LOOP PERFORM pg_sleep(0.1); COMMIT; END LOOP; END';
ALTER SUBSCRIPTION ops DISABLE;
