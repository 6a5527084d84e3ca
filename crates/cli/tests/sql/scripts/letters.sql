-- A new database has the locale C.utf8: bytes decide the order, and every letter has its cases and classes.
SELECT datcollate, datctype, datlocprovider, current_setting('lc_ctype') FROM pg_database WHERE datname = current_database();
CREATE TABLE town (id int, name text, code char(10), pattern text) DISTRIBUTED BY (id);
INSERT INTO town VALUES (1, 'MÜNCHEN', 'MÜN', 'mü%'), (2, 'münchen', 'mün', 'MÜ_CHEN'), (3, 'Århus', 'ÅR', 'å%'), (4, 'Zug', 'ZG', 'z%'),
    (5, 'İzmir ıslak', 'İZ', 'i%'), (6, 'ΟΔΟΣ ὀδός', 'Σ', '%σ%'), (7, 'Straße ẞ', 'ß', '%ß'), (8, '東京 ２３区', '東', '%京%'),
    (9, 'saint-étienne l''île ½x ٣a', 'é', '%É%'), (10, NULL, NULL, NULL), (11, '', '', ''), (12, 'ǅungla Ⱥⱥ K', 'ǅ', 'ǆ%');
SELECT id, lower(name), upper(name), initcap(name), lower(code), upper(code) FROM town ORDER BY id;
SELECT id, lower(name), upper(name) FROM town WHERE id < 5 ORDER BY id;
SELECT name FROM town ORDER BY name;
SELECT id FROM town WHERE name ILIKE 'münchen' ORDER BY id;
SELECT id, name ILIKE pattern, name NOT ILIKE '%Ü%', name ILIKE 'i%k', code ILIKE 'mün %', name ILIKE ANY (ARRAY['å%', '%É%']) FROM town ORDER BY id;
SELECT lower(name), count(*) FROM town GROUP BY 1 ORDER BY 1;
SELECT id, name ~* 'ünch', name ~ '^\w+$', name ~ '^[[:upper:]]', name !~* '[à-ÿ]', name ~* '^[^å]', name ~* 'ǅ', name ~* 'k$' FROM town ORDER BY id;
SELECT id, regexp_replace(name, '\W', '_', 'g'), regexp_replace(name, '\m(\w)', '<\1>', 'g'), substring(name FROM '[[:alpha:]]+$') FROM town ORDER BY id;
SELECT id, regexp_count(name, '\y'), regexp_match(name, '(\w+)\s(\S+)'), regexp_split_to_array(name, '[[:punct:][:space:]]+') FROM town ORDER BY id;
SELECT id, word FROM town, regexp_split_to_table(name, '\W+') word ORDER BY 1, 2;
SELECT id, m FROM town, regexp_matches(name, '[Ü-Ý]', 'gi') m ORDER BY 1, 2;
SELECT id, name SIMILAR TO '[[:alpha:]]+', name ~ ('^\w{' || id || ',}') FROM town ORDER BY id;
SELECT 'äb' ~ '^\w{2,60}$', '東京' ~ '^\w{2,30}$';
-- The cases and classes of the alphabets that have not changed in years.
CREATE TABLE sign AS SELECT n, chr(n) AS c FROM generate_series(1, 1327) n WHERE n NOT BETWEEN 867 AND 879 AND n NOT IN (411, 612, 661);
INSERT INTO sign SELECT n, chr(n) FROM generate_series(7680, 8383) n;
SELECT sum(n * ascii(lower(c))::bigint), sum(n * ascii(upper(c))::bigint), sum(n * ascii(right(initcap(c || 'A'), 1))) FROM sign;
SELECT class, count(*), sum(n) FROM sign, unnest('{alnum,alpha,blank,cntrl,digit,graph,lower,print,punct,space,upper,word,xdigit}'::text[]) class
WHERE c ~ ('[[:' || class || ':]]') GROUP BY 1 ORDER BY 1;
SELECT class, count(*), sum(n) FROM sign, unnest('{alnum,alpha,blank,cntrl,digit,graph,lower,print,punct,space,upper,word,xdigit}'::text[]) class
WHERE c COLLATE "und-x-icu" ~ ('[[:' || class || ':]]') GROUP BY 1 ORDER BY 1;
-- "C" can be asked for, and the catalog's names have it.
SELECT id, lower(name COLLATE "C"), name COLLATE "C" ILIKE 'münchen', name ~ '^\w+$' COLLATE "C", upper(name COLLATE "default") FROM town ORDER BY id;
CREATE TABLE "Ärger" (n int);
SELECT lower(relname), lower(relname COLLATE "default"), (SELECT lower(r) FROM (SELECT relname::text AS r) q) FROM pg_class WHERE oid = '"Ärger"'::regclass;
SELECT lower(current_user || 'Ä'), lower(current_user::text || 'Ä'), lower('Ä'::name), lower(upper(current_user) || 'Ä');
SELECT name COLLATE "C" = name COLLATE "default" FROM town;
SELECT 1 = '1' COLLATE "C", code = 'MÜN ' COLLATE "C" FROM town WHERE id = 1;
-- expect: 0A000
SELECT U&'e\0301' ~ '\ye';
