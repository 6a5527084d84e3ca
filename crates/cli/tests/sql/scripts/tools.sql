-- What pools, migration tools and dashboards send.
UNLISTEN *;
UNLISTEN anything;
SELECT pg_advisory_unlock_all();

-- A session's locks are counted, and outlast a rollback.
SELECT pg_advisory_lock(1), pg_advisory_lock(1), pg_try_advisory_lock(0, 1), pg_advisory_lock_shared(1) IS NULL;
SELECT pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock_shared(1), pg_advisory_unlock_shared(0, 1);
SELECT pg_advisory_unlock(0, 1)::int AS freed, NOT pg_advisory_unlock(0, 1);
SELECT pg_advisory_lock(NULL), pg_try_advisory_lock(1, NULL), pg_advisory_unlock(NULL);
BEGIN;
SELECT pg_advisory_lock(hashtext('migration')), pg_advisory_xact_lock(-2, -3), pg_try_advisory_xact_lock_shared(9223372036854775807);
SELECT pg_advisory_unlock(-2, -3);
ROLLBACK;
SELECT * FROM pg_advisory_unlock(hashtext('migration'));
SELECT 1 FROM pg_advisory_lock(5);
PREPARE free(bigint) AS SELECT pg_advisory_unlock($1);
EXECUTE free(5);
EXECUTE free(5);
SELECT pg_advisory_lock(6);
DISCARD ALL;
SELECT pg_advisory_unlock(6);
SELECT pg_advisory_lock('x');
-- expect: 0A000
SELECT pg_try_advisory_lock(i) FROM generate_series(1, 3) i;
-- expect: 0A000
SELECT CASE WHEN random() < 2 THEN pg_try_advisory_lock(1) END;

SELECT n, hashtext(left('The quick brown fox, naïve, jumps over', n)) FROM generate_series(0, 38) n ORDER BY n;
SELECT parse_ident(name) FROM (VALUES ('a'), (' Foo . "B""a.r" .é$1 '), ('"$user"'), ('_x.y')) t (name);
SELECT parse_ident('f.g(int)', false), parse_ident('a b', false), parse_ident('"a"b', false), parse_ident(NULL);
SELECT parse_ident('f.g(int)');
SELECT parse_ident('a.', false);
SELECT parse_ident('.a');
SELECT parse_ident('""');
SELECT parse_ident('"a');
SELECT parse_ident('1a');
SELECT parse_ident(' ');

-- Snapshots.
SELECT pg_export_snapshot() ~ '^[0-9A-F]+-[0-9A-F]+-1$';
BEGIN;
SET TRANSACTION SNAPSHOT '00000000-00000001-1';
ROLLBACK;
BEGIN ISOLATION LEVEL REPEATABLE READ;
SET TRANSACTION SNAPSHOT 'no such thing';
ROLLBACK;
BEGIN ISOLATION LEVEL REPEATABLE READ;
SET TRANSACTION SNAPSHOT '00000001-00000001-1';
ROLLBACK;
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT 1;
SET TRANSACTION SNAPSHOT '00000000-00000001-1';
ROLLBACK;
BEGIN;
SAVEPOINT inside;
SELECT pg_export_snapshot();
ROLLBACK;

-- Sizes and statistics.
CREATE TABLE parcel (id int, kind text, kg numeric(6,2), code varchar(9), seen timestamp(3));
INSERT INTO parcel SELECT i, CASE WHEN i % 4 > 0 THEN 'box' END, i % 2, 'c' || i % 5, '2025-01-01' FROM generate_series(1, 4000) i;
ANALYZE parcel;
SELECT reltuples, relpages > 0 FROM pg_class WHERE oid = 'parcel'::regclass;
SELECT attname, inherited, round(null_frac::numeric, 2), round(n_distinct::numeric) FROM pg_stats WHERE schemaname = current_schema AND tablename = 'parcel' ORDER BY attname;
SELECT most_common_vals::text, round(most_common_freqs[1]::numeric, 1) FROM pg_stats WHERE schemaname = current_schema AND tablename = 'parcel' AND attname = 'kind';
SELECT (histogram_bounds::text::int[])[1] FROM pg_stats WHERE schemaname = current_schema AND tablename = 'parcel' AND attname = 'id';
SELECT name, abbrev, utc_offset, is_dst FROM pg_timezone_names WHERE name IN ('UTC', 'Europe/Paris', 'Australia/Sydney', 'Asia/Kolkata') ORDER BY name;

-- Excel, pgcli and pgAdmin.
SELECT attname, information_schema._pg_char_max_length(id, modifier), information_schema._pg_char_octet_length(id, modifier),
       information_schema._pg_numeric_precision(id, modifier), information_schema._pg_numeric_precision_radix(id, modifier),
       information_schema._pg_numeric_scale(id, modifier), information_schema._pg_datetime_precision(id, modifier)
    FROM (SELECT attname, information_schema._pg_truetypid(a.*, t.*) AS id, information_schema._pg_truetypmod(a.*, t.*) AS modifier
          FROM pg_attribute a JOIN pg_type t ON t.oid = atttypid WHERE attrelid = 'parcel'::regclass AND attnum > 0) c
    ORDER BY attname;
SELECT 'trigger'::regtype, 'pg_catalog.trigger'::regtype::oid;
SELECT CASE WHEN (SELECT count(extname) FROM pg_extension WHERE extname = 'bdr') > 0 THEN 'pgd'
            WHEN (SELECT count(*) FROM pg_replication_slots) > 0 THEN 'log' END;
SELECT CASE WHEN pg_is_in_recovery() THEN pg_is_wal_replay_paused() ELSE false END;
SELECT pg_is_wal_replay_paused();

-- pg_dump.
SELECT * FROM pg_options_to_table('{a=1,b,c=x=y}');
SELECT * FROM pg_options_to_table(NULL);
SELECT typname[0] FROM pg_type WHERE oid IN (23, 1007) ORDER BY oid;
SELECT kind, acldefault(kind, 'pg_monitor'::regrole) FROM unnest('{c,d,f,l,n,r,s,T}'::"char"[]) kind ORDER BY 1;
SELECT casttarget, castcontext FROM pg_cast WHERE castsource = 23 AND casttarget IN (16, 20, 21, 25, 701, 1082, 1700) ORDER BY 1;

-- Equal values of some types are held differently, so hashing them would not bring a key's duplicates together.
CREATE TABLE scattered_payload (body jsonb PRIMARY KEY);
CREATE TABLE scattered_rates (rates numeric[] PRIMARY KEY);
INSERT INTO scattered_payload VALUES ('[1]'), ('[1.0]');
INSERT INTO scattered_rates VALUES ('{1}'), ('{1.0}');
CREATE TABLE payload (body jsonb PRIMARY KEY) DISTRIBUTED REPLICATED;
INSERT INTO payload VALUES ('{"a": 1.0}') RETURNING to_json(payload);
INSERT INTO payload VALUES ('{"a": 1.00}');
