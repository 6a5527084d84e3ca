-- Many rows look into one long array or jsonb, which is then indexed.
CREATE TABLE parcel AS SELECT id, CASE WHEN id % 5 > 0 THEN 'k"é\' || id END AS code FROM generate_series(1, 3000) id;
CREATE TABLE whole AS SELECT id % 2 AS half, array_agg(code ORDER BY id) AS codes, array_agg(nullif(id % 9, 0)::int8 ORDER BY id) AS ids,
    jsonb_object_agg(coalesce(code, id::text), jsonb_build_array(id)) AS map, jsonb_agg(code ORDER BY id) AS list, json_agg(code ORDER BY id) AS texts
FROM parcel GROUP BY 1;
SELECT id, (SELECT codes FROM whole WHERE half = 0)[id - 3], (SELECT ids FROM whole WHERE half = 1)[id] FROM parcel WHERE id < 1600;
SELECT half, id, map -> code, map ->> id::text, map ? code, map #>> ARRAY[code, '0'], map -> id FROM parcel, whole WHERE half = 0;
SELECT half, id, list -> (id - 1502), texts ->> (1502 - id), list #> ARRAY[id::text], list ? code, list -> code FROM parcel, whole WHERE half = 1;
SELECT half, count(map -> code), count(codes[id]), sum(cardinality(codes) + id), sum(array_upper(ids, 1) + id) FROM parcel, whole GROUP BY 1;

-- An array is changed where it is.
CREATE FUNCTION changed() RETURNS text LANGUAGE plpgsql AS $$
DECLARE a text[]; kept text[]; n numeric(4,1)[]; r record;
BEGIN
    FOR i IN 1 .. 5 LOOP a[i] := repeat('x', i); END LOOP;
    kept := a;
    a[2] := NULL; a[2] := 'longer than it was'; a[4] := ''; a[8] := 'far'; a[7] := 'near'; a[9] := NULL;
    kept := kept || a;
    a := '{b}'; a[10] := 'c';
    n[1] := 1.26; n[3] := 2;
    BEGIN n[4] := 12345; EXCEPTION WHEN numeric_value_out_of_range THEN n[5] := 5; END;
    SELECT ARRAY['one', 'two', 'three'] AS p, ARRAY[1, 2, 3] AS q INTO r;
    r.p[3] := 'x'; r.q[3] := 7; r.p[4] := 'y';
    RETURN concat_ws(' ', kept, a, n, r.p, r.q);
END $$;
SELECT changed();
