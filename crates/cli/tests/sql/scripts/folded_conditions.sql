-- A new table takes the modifier of a CASE's live branch just where PostgreSQL takes the condition for immutable.
CREATE TABLE fare (n numeric(10, 2));
CREATE TABLE one AS SELECT 1 AS id;
CREATE FUNCTION kept(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1; END';
CREATE FUNCTION steady(int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN $1; END';
CREATE FUNCTION unsure(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
CREATE FUNCTION inlined(int) RETURNS int LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION looked_up(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT id FROM one WHERE id = $1';
CREATE FUNCTION spelled(int) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT to_char($1, 'FM9') $$;
CREATE TABLE made AS SELECT
    CASE WHEN sqrt(4) = 2 THEN n ELSE 0 END AS c1,
    CASE WHEN 'a' || 1 = 'a1' THEN n ELSE 0 END AS c2,
    CASE WHEN lower('A') || upper('b') = 'aB' THEN n ELSE 0 END AS c3,
    CASE WHEN (1 + 1)::text = '2' THEN n ELSE 0 END AS c4,
    CASE WHEN ('1' || '2')::int = 12 THEN n ELSE 0 END AS c5,
    CASE WHEN (date '2020-01-01' + 1)::text <> '' THEN n ELSE 0 END AS c6,
    CASE WHEN text(date '2020-01-01') <> '' THEN n ELSE 0 END AS c7,
    CASE WHEN (time '10:00')::text <> '' THEN n ELSE 0 END AS c8,
    CASE WHEN '10:00'::text::time > '09:00' THEN n ELSE 0 END AS c9,
    CASE WHEN date '2020-01-01'::timestamp < '2021-01-01' THEN n ELSE 0 END AS c10,
    CASE WHEN date '2020-01-01' < timestamptz '2021-01-01' THEN n ELSE 0 END AS c11,
    CASE WHEN timestamptz '2020-01-01' < timestamptz '2021-01-01' THEN n ELSE 0 END AS c12,
    CASE WHEN timestamptz '2020-01-01' + interval '1 day' < '2021-01-01' THEN n ELSE 0 END AS c13,
    CASE WHEN timestamptz '2020-01-01' AT TIME ZONE 'UTC' < '2021-01-01' THEN n ELSE 0 END AS c14,
    CASE WHEN extract(year FROM date '2020-01-01') = 2020 THEN n ELSE 0 END AS c15,
    CASE WHEN extract(year FROM timestamptz '2020-06-01') = 2020 THEN n ELSE 0 END AS c16,
    CASE WHEN date_trunc('month', date '2020-01-01') < '2021-01-01' THEN n ELSE 0 END AS c17,
    CASE WHEN date_trunc('month', timestamp '2020-01-01') < '2021-01-01' THEN n ELSE 0 END AS c18,
    CASE WHEN age(timestamp '2020-01-01') > '1 day' THEN n ELSE 0 END AS c19,
    CASE WHEN current_date > '2020-01-01' THEN n ELSE 0 END AS c20,
    CASE WHEN to_date('2020', 'YYYY') < '2021-01-01' THEN n ELSE 0 END AS c21,
    CASE WHEN format('%s', 1) = '1' THEN n ELSE 0 END AS c22,
    CASE WHEN to_json(1) IS NOT NULL THEN n ELSE 0 END AS c23,
    CASE WHEN '{"a": 1}'::jsonb ->> 'a' = '1' THEN n ELSE 0 END AS c24,
    CASE WHEN '{"a": 1}'::jsonb || '{}' ? 'a' THEN n ELSE 0 END AS c25,
    CASE WHEN quote_literal(1) <> '' THEN n ELSE 0 END AS c26,
    CASE WHEN quote_literal(date '2020-01-01') <> '' THEN n ELSE 0 END AS c27,
    CASE WHEN 2 = ANY (ARRAY[1, 2]) THEN n ELSE 0 END AS c28,
    CASE WHEN cardinality('{1}'::int[]::bigint[] || 2::bigint) = 2 THEN n ELSE 0 END AS c29,
    CASE WHEN array_to_string(ARRAY[1], ',') = '1' THEN n ELSE 0 END AS c30,
    CASE WHEN (ARRAY[1, 2])[2] = 2 THEN n ELSE 0 END AS c31,
    CASE WHEN 'abc' ~ 'b' AND 'abc' LIKE 'a%' THEN n ELSE 0 END AS c32,
    CASE WHEN CASE WHEN 1 = 1 THEN true END THEN n ELSE 0 END AS c33,
    CASE WHEN (1, 2) < (1, 3) THEN n ELSE 0 END AS c34,
    CASE WHEN pg_typeof(1) IS NOT NULL THEN n ELSE 0 END AS c35,
    CASE WHEN 'fare'::regclass IS NOT NULL THEN n ELSE 0 END AS c36,
    CASE WHEN 'fare'::text::regclass IS NOT NULL THEN n ELSE 0 END AS c37,
    CASE WHEN version() <> '' THEN n ELSE 0 END AS c38,
    CASE WHEN true OR current_user = 'x' THEN n ELSE 0 END AS c39,
    CASE WHEN NOT (now() < '2000-01-01' AND (1 = 1 AND false)) THEN n ELSE 0 END AS c40,
    CASE WHEN true AND current_user <> 'x' THEN n ELSE 0 END AS c41,
    CASE WHEN random() < 2 THEN n ELSE 0 END AS c42,
    CASE WHEN kept(1) = 1 THEN n ELSE 0 END AS c43,
    CASE WHEN kept(length(current_user)) > 0 THEN n ELSE 0 END AS c44,
    CASE WHEN inlined(1) = 1 THEN n ELSE 0 END AS c45,
    CASE WHEN looked_up(1) = 1 THEN n ELSE 0 END AS c46,
    CASE WHEN spelled(1) = '1' THEN n ELSE 0 END AS c47,
    CASE WHEN unsure(1) = 1 THEN n ELSE 0 END AS c48,
    CASE WHEN steady(1) = 1 THEN n ELSE 0 END AS c49,
    coalesce(nullif(kept(1), 1), n) AS by_coalesce
FROM fare;
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'made'::regclass AND attnum > 0 ORDER BY attnum;

-- Thousands of calls with constant arguments do not have the statement bound thousands of times.
CREATE FUNCTION doubled(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2 * $1';
DO $$ BEGIN
    EXECUTE 'CREATE TABLE many (n) AS VALUES ' || (SELECT string_agg(format('(doubled(%s))', i), ',') FROM generate_series(1, 10000) i);
END $$;
SELECT sum(n) FROM many;
-- Nor does a body that is only stable, outside a CASE or COALESCE.
CREATE FUNCTION padded(int) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT to_char($1, 'FM00000') $$;
DO $$ BEGIN
    EXECUTE 'CREATE TABLE codes (code) AS VALUES ' || (SELECT string_agg(format('(padded(%s))', i), ',') FROM generate_series(1, 10000) i);
END $$;
SELECT max(code) FROM codes;
