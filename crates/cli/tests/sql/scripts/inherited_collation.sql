-- A column's collation passes to a materialized view, to a function's rows and to PL/pgSQL's variables.
CREATE TABLE depot (id int, name text, code text);
INSERT INTO depot VALUES (1, 'Zug', 'Ü'), (2, 'Århus', 'b'), (3, 'bergen', 'Z');
CREATE VIEW worded AS SELECT id, name COLLATE "und-x-icu" AS name, code FROM depot;
CREATE MATERIALIZED VIEW kept AS SELECT id, name, name COLLATE "und-x-icu" AS word, code COLLATE "C.utf8" AS code FROM depot;
SELECT lower(name), lower(word), lower(code), name < 'M', word < 'M' FROM kept ORDER BY word;
SELECT id FROM kept WHERE word BETWEEN 'a' AND 'c' ORDER BY name;
SELECT min(name), min(word), max(word), lower(max(name)), lower(min(word)), lower(max(code)) FROM kept;
SELECT id FROM kept ORDER BY word COLLATE "C";
SELECT word FROM kept UNION SELECT 'Cork' ORDER BY 1;
SELECT name FROM kept UNION SELECT 'Cork' ORDER BY 1;
SELECT word FROM kept EXCEPT SELECT 'Zug' ORDER BY 1;
SELECT word, name, count(*) FROM kept GROUP BY ROLLUP (word, name) ORDER BY 1, 2;
SELECT lower(w), lower(n) FROM (SELECT word || 'É' AS w, name || 'É' AS n FROM kept GROUP BY CUBE (1, 2)) s ORDER BY w, n;
SELECT lower(lag(word) OVER (ORDER BY id)), lower(lag(name) OVER (ORDER BY word)) FROM kept ORDER BY id;
SELECT lower(string_agg(name, ',' ORDER BY word)), lower(string_agg(word, ',' ORDER BY name)) FROM kept;
SELECT lower(percentile_disc(1) WITHIN GROUP (ORDER BY code)) FROM kept;
SELECT lower((SELECT word FROM kept WHERE id = 2)), lower((SELECT name FROM kept WHERE id = 2));
SELECT lower(w), lower(n) FROM kept, unnest(ARRAY[word], ARRAY[name]) u(w, n) ORDER BY w;
SELECT lower(w), lower(n) FROM kept, LATERAL (VALUES (word, name), ('É', 'É')) v(w, n) ORDER BY w;
WITH RECURSIVE r(w, n, i) AS (SELECT word, name, 1 FROM kept UNION ALL SELECT w || 'É', n || 'É', i + 1 FROM r WHERE i < 2)
SELECT lower(w), lower(n) FROM r ORDER BY w;

CREATE MATERIALIZED VIEW of_view AS SELECT id, max(name) AS name, max(code) AS code FROM worded GROUP BY id;
CREATE MATERIALIZED VIEW of_that AS SELECT * FROM of_view WITH NO DATA;
REFRESH MATERIALIZED VIEW of_that;
SELECT lower(name), lower(code) FROM of_that ORDER BY name;
SELECT id FROM of_that ORDER BY code;

CREATE FUNCTION in_loop() RETURNS text LANGUAGE plpgsql AS $$
DECLARE r record; answer text := '';
BEGIN
    FOR r IN SELECT * FROM kept ORDER BY id LOOP
        answer := answer || (r.word < 'M') || lower(r.word) || (r.name < 'M') || lower(r.name) || lower(r.code);
    END LOOP;
    EXECUTE 'SELECT * FROM worded WHERE id = 2' INTO r;
    answer := answer || lower(r.name);
    SELECT * INTO r FROM depot WHERE id = 2;
    answer := answer || lower(r.name);
    SELECT 'É' COLLATE "C.utf8" AS name INTO r;
    r.name := 'Ö';
    RETURN answer || lower(r.name);
END $$;
SELECT in_loop();
CREATE FUNCTION declared(wanted int) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE r worded%ROWTYPE; k record; w kept.word%TYPE := 'É'; again w%TYPE := 'É'; plain text;
BEGIN
    SELECT * INTO r FROM worded WHERE id = wanted;
    SELECT * INTO k FROM kept WHERE id = wanted;
    plain := r.name || (SELECT lower(s.name) FROM (SELECT r.*) s);
    RETURN concat_ws(' ', r.name < 'M', lower(r.name), lower(r.code), lower(k.word), lower(w), lower(again), lower(plain), 'É');
END $$;
SELECT declared(2);
SELECT lower(declared(id)) FROM depot ORDER BY id;
SELECT declared(id) FROM kept ORDER BY word;
-- A plain column has the default, whatever the collation of the call.
CREATE FUNCTION of_table(given text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE n depot.name%TYPE; t text := given;
BEGIN SELECT name INTO n FROM depot WHERE id = 2; RETURN (n < 'M') || ' ' || (t < 'M'); END $$;
SELECT of_table('Århus' COLLATE "und-x-icu");

CREATE FUNCTION as_rows() RETURNS SETOF worded LANGUAGE sql AS 'SELECT * FROM depot';
CREATE FUNCTION as_table() RETURNS TABLE (id int, name text) LANGUAGE sql AS 'SELECT id, name FROM worded';
CREATE FUNCTION as_set(given text) RETURNS SETOF text LANGUAGE plpgsql AS 'BEGIN RETURN NEXT given; END';
SELECT lower(name), lower(code) FROM as_rows() ORDER BY name;
SELECT lower(name) FROM as_table() ORDER BY name;
SELECT lower(a), lower(b) FROM as_set('É' COLLATE "C.utf8") a, as_set('É') b;
